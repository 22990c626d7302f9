# A restart that is written by the clock keeps a replay behind

- Status: open
- Test: `tests/bugs/rollback/a-restart-that-is-written-by-the-clock-keeps-a-replay-behind`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Shows: the lost course wrote `restart.0007`, and the replay writes `restart.0009`. It never counts as caught up, so a later `STOP` file keeps the job, or fails it with its data right, and the message names `--feed`.
- Cause: nothing tells that name from one that a slower rank has yet to write.

[2b934b00](../work-set-aside.md) counts each rank's names of a series, which needs a message from a mount before each new name. [Stand-ins](../gaps-in-the-rule-on-inputs.md#catching-up) need none, and so must leave out names that differ only in digits.
