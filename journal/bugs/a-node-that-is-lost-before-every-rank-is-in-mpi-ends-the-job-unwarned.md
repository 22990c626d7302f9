# A job has no snapshot until all ranks are in MPI, and `run` gives no warning

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-node-that-is-lost-before-every-rank-is-in-mpi-ends-the-job-unwarned`
- Rank: 2 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: `auto` protects from the first rank outside home, `SECONDS` from the start; `set --snapshots off` drops snapshots. A failed snapshot leaves the earlier one; `run` warns if there is none, after a move, or after four failures.
- Shows: Rank 0's script prepares its input for 30 s, while cloud ranks run. Neither `run` nor `status` speaks of snapshots. A lost cloud node ends the job with 1.
- The tester's cause: No snapshot begins while a rank has not said hello, so none fails. console/src/protection.rs:237 warns only of one that has failed (read).
- The tester's remedy: Warn when a snapshot has been due for some seconds, whatever holds it back.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. `run` warns when a first snapshot has not begun for 20 s. A script that has yet to start its rank still cannot be copied, so a loss then ends the job, with its cause.
