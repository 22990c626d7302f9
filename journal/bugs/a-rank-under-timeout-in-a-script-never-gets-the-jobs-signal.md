# A rank that its script runs under `timeout` never gets the job's signals

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rank-under-timeout-in-a-script-never-gets-the-jobs-signal`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: hang
- Trigger: plain use
- Promise: Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once.
- Shows: The start script outlives SIGTERM by a trap, and runs `timeout 1h ./model`. After a SIGTERM to `run` no rank has it, and nothing is said. A second would cancel the job with no checkpoint.
- The tester's cause: keeper/src/process.rs:270 signals only the script's process group. `timeout`, `setsid` and `set -m` make another. The agent knows the rank's pid (agent/src/job/processes/signals.rs:36), and does not use it.
- The tester's remedy: Also signal the group of the process that called `MPI_Init`, if that differs; the same in the restorer's warden.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. A rank outside its wrapper's group is signalled too. Its whole group is not, since `timeout` would pass the signal on twice more. See [Passing signals on](../passing-signals-on.md).
