# `resume` undoes the restart file that a signal asked for, and does not send the signal again

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-forgets-a-signal-and-undoes-its-effect`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A rollback is an announced epoch; spawns are redone without repeated output, and signals are sent again. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: The job saves at `SIGUSR1`, and then loses its `run`. `resume j` gives 0, and the restart file is gone. After a lost node it is written again.
- Cause: console/src/kept/shelved.rs:119 takes the job from the handover, which kept.rs:154 does not renew at a signal. Only the snapshots come from the log.
- The tester's remedy: Renew the handover whenever anything that a rollback reads has changed, and prefer the log's record.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a signal renews the handover, and `resume` takes the log's signals. See [the console's record](../the-consoles-record.md)
