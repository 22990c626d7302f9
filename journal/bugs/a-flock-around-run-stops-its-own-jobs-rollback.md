# A `flock` around `run` stops its own job's rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-flock-around-run-stops-its-own-jobs-rollback`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job with a snapshot outlives a node.
- Shows: Under `flock -n history causeway run ...`, a job that appends to `history` loses a node. It is kept with status 75, and nothing had warned of that.
- Cause: `check` in crates/state/undo/src/other_writers.rs refuses any exclusive `flock` on a changed file, even one that `run` has inherited from its parent (read).
- Repeats: 3 of 3 on a build from between 2071de38 and 0a27e7be; the control is right, and so are 85f2a334 and 953f10fe.

## The fix

The cause was right. An exclusive `flock` that one of the console's own descriptors has no longer counts. The file goes back in place, so the lock still keeps a second run out.

`flock -o` hands no descriptor on, and still stops the rollback, with the job kept. To excuse every ancestor's lock was rejected: a script that has started `run` may
[take the lock for its own work](a-rollback-lets-a-rank-past-another-processs-flock.md).
