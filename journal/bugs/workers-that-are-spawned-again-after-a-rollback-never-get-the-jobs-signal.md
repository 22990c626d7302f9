# Workers that are spawned again after a rollback never get the job's SIGTERM, so the job runs on

- Status: fixed
- Test: `tests/bugs/recovery/signals/workers-that-are-spawned-again-after-a-rollback-never-get-the-jobs-signal`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: A rollback is an announced epoch; spawns are redone without repeated output, and signals are sent again. Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once.
- Shows: Parents and workers all had the signal. After a lost node the parents get it again, and 0 of the 2 workers. The job never ends, and a second SIGTERM would cancel it unsaved.
- The tester's cause: agent/src/job/launch.rs:77 starts every later process past all of the job's signals, also those that the rollback has taken back.
- The tester's remedy: Give a process that starts in a replay the signals since the snapshot, once it has its handlers.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The log knows which members each signal was for, and a replay numbers its workers alike. See [Passing signals on](../passing-signals-on.md).
