# `status` advises `resume` for a job that has been resumed

- Status: open
- Test: `tests/bugs/kept/status-advises-resume-for-a-job-that-has-been-resumed`
- Rank: 3 (model-labelled)
- Group: lineage
- Found by: a fixer (a model)
- Promise: `status` says which jobs are kept.
- Shows: A job is suspended and resumed, and succeeds. `status` with no name still says how to run the first job on. `status NAME` is right.
- Cause: The log does not store which job a resumption came from, and takes no event for a closed job that has a directory.

## Why it is still open

None of these was built.

| Option | Why not |
|---|---|
| Hide the advice if a newer job has the name | An unrelated job would hide one that is still kept |
| Hide it if the directory has gone | `status` may run on a host or account that cannot see the directory |
| Compare the jobs' chains of hashes | A chain forgets its start, and then agrees with every shorter one |

Next to try: an event for the first job, once its successor has run on.
