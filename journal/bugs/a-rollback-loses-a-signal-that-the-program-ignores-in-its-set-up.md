# A rollback loses a signal, and the checkpoint that it caused, if the program ignores it during its set-up

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-loses-a-signal-that-the-program-ignores-in-its-set-up`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Promise: A rollback sends signals again, and each waits for its handler.
- Shows: The job saves at `SIGUSR1`, and is rolled back into its set-up. The checkpoint is undone and never written again, and the job gives 0.
- Cause: `is_ready_for` in agent/src/job/processes/signals.rs takes an ignored signal for one that the rank is ready for (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: A repeated signal waits for a handler even if it is ignored, unless it holds up a later one that would act.
