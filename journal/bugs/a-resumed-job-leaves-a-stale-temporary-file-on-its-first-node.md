# A job that is resumed on other nodes leaves a stale temporary file on its first node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-resumed-job-leaves-a-stale-temporary-file-on-its-first-node`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: by the old manual's `moving.md`, what a host's ranks leave in a temporary directory goes to their first node, where a job script can collect it. If it cannot, its older version there is removed.
- Shows: a rank writes `/tmp/result`. The job is suspended and resumed on other nodes, appends to the file, and ends with status 0. The first node still has the bytes from before the suspension under that name. `run` says that the file could not be put there, and where the whole one is.
- Also seen, and not reduced to a script: in 2 of 3 runs of four ranks with two losses and two suspensions, a node later refused a rank, since its temporary file's name was "already in use". That cost one `shrink` and one more rollback. Ten shorter sequences did not show it.
- A guess at the cause, from the code: a delivery replaces a file only if the job's record on that node vouches for it, and a resumed job has no record there.
- Repeats: 3 of 3 runs, at a803fe3c and bddde7e7; the control is right.

## The fix

The guess was right. A kept job now leaves its records on each node. That alone let a delivery overwrite what a script had added meanwhile, so a record no longer vouches for a file that changed after the job was kept.
The records of a job that is never resumed stay, as its files do. The "already in use" was not tried again.
