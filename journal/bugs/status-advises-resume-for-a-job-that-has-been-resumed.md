# `status` advises `resume` for a job that has been resumed

- Status: fixed
- Test: `tests/bugs/recovery/kept/status-advises-resume-for-a-job-that-has-been-resumed`
- Rank: 3 (model-labelled)
- Group: lineage
- Found by: a fixer (a model)
- Promise: `status` says which jobs are kept.
- Shows: A job is suspended and resumed, and succeeds. `status` with no name still says how to run the first job on. `status NAME` is right.
- Cause: The log does not store which job a resumption came from, and takes no event for a closed job that has a directory.
- Fix: the registry notes each resumed job's origin as it applies the record, which names it. `status` leaves the advice out once the successor's ranks have run. A resumption that fails before then leaves it standing.
- Cost: a field in format 8 of the log.

## Options that were not built

| Option | Why not |
|---|---|
| Hide the advice if a newer job has the name | An unrelated job would hide one that is still kept |
| Hide it if the directory has gone | `status` may run on a host or account that cannot see the directory |
| Compare the jobs' chains of hashes | A chain forgets its start, and then agrees with every shorter one |
| Forfeit the first job, as for a shelved one | Its exit status would change from 75 to 1 |
