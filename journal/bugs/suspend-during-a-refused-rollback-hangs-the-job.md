# `suspend` during a rollback that is then refused hangs the job

- Status: fixed
- Test: `tests/bugs/recovery/kept/suspend-during-a-refused-rollback-hangs-the-job`
- Rank: 2 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: hang
- Trigger: unusual
- Promise: A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75). `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on.
- Shows: `run` and `suspend` wait, and `status` says "the console is taking the job's files back". The load met this too, for over two minutes.
- The tester's cause: The console does one thing at a time (console/src/kept.rs:132). `suspend` waits there for the rollback to end (kept.rs:305), and the rollback waits for its turn to keep the job (protection.rs:152) (read).
- The tester's remedy: Let a refusal interrupt a `suspend` that has no snapshot yet, or refuse `suspend` during a rollback.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says.
- Fix: A refusal goes straight to the log, and needs no turn. See [the design](../endings.md).
