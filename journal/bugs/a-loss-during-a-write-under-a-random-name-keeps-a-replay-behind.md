# A loss during a write under a random name keeps a replay behind

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-loss-during-a-write-under-a-random-name-keeps-a-replay-behind`
- Found by: a tester (a model)
- Shows: a node is lost while a file has a name that the replay never uses, as with `mkstemp`, or a restart that is written by the clock. The replay never counts as caught up. So a later `STOP` file keeps the job, or fails it with its data right, and the message names `--feed`.
- An idea for a fix: know which rank made each name, and excuse it once that rank has made more names and calls than before.

## The fix

A name that only the replay has made and renamed now stands in for one that only the lost course had, if it is as long, begins alike, and differs in more than digits. [A restart by the clock](a-restart-that-is-written-by-the-clock-keeps-a-replay-behind.md) is still open. See [the design](../gaps-in-the-rule-on-inputs.md#catching-up).
