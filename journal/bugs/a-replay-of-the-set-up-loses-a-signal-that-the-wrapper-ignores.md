# A replay of the set-up loses a request to save, if the program's wrapper ignores that signal

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-replay-of-the-set-up-loses-a-signal-that-the-wrapper-ignores`
- Rank: 3 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Promise: A job that loses a node ends as an undisturbed run does. Six signals reach every rank.
- Shows: The wrapper has `trap '' USR1`, and the program has set its handler and said so. `SIGUSR1` comes just after a rollback into the set-up. The job never saves, and gives 0.
- Cause: Until it sets its handler, the program ignores the signal as its wrapper does. `is_for_wrapper` in crates/daemons/agent/src/job/processes/signals.rs takes that for a wrapper's trap, though no wrapper has a handler.
  So the signal does not [wait](a-signal-kills-a-job-that-is-replaying-its-set-up.md) (read).
- Repeats: 2 of 2 at 816ad26d; the control is right. It shows at 953f10fe too.
- Fix: A signal counts as a wrapper's only if one of the job's processes above the rank has a handler for it.
