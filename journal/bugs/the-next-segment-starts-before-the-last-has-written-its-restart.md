# A segment that waits with `--wait --name` starts before the last has written its restart file

- Status: fixed
- Test: `tests/bugs/operations/jobs/the-next-segment-starts-before-the-last-has-written-its-restart`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: false success
- Trigger: plain use
- Promise: The old manual's `commands.md`: `--wait` waits "for a running job with that `--name` to end"
- Shows: Two segments of 100 steps both give status 0. Both began at step 0, and the restart file is at step 100, not 200.
- The tester's cause: console/src/start.rs:306 asks only for `Life::Running`, and the name is free once a job is ending. That is from `MPI_Finalize` on, while ranks, wrappers and commands still write.
- The tester's remedy: Keep a name taken until its job is closed, at least for `--wait`.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. `--wait` waits until the job is closed, and looks again just before it creates its own. A command that the job itself runs waits only until it is ending, or neither could finish. See [Closing a job](../closing-a-job.md).
