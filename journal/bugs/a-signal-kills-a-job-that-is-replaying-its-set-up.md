# A signal kills a job that had set its handler, if it comes while a rollback replays the set-up

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-signal-kills-a-job-that-is-replaying-its-set-up`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Promise: A fixed-size job that loses a node ends as an undisturbed run does. Six signals reach every rank.
- Shows: The program has said that it runs, with its handler set. `SIGUSR1` just after the rollback kills it: the job gives 138, and is not kept. The same signal just before the loss is saved at.
- Cause: `pass_signals` in agent/src/job/processes/signals.rs waits for a handler only for signals from before the rollback (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: After a rollback a new `SIGUSR1` or `SIGUSR2` waits for a handler as a repeated one does. A request to end does not wait, since it must still end a program with no handler. That job is now kept.
