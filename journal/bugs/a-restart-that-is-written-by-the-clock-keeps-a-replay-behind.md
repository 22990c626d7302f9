# A restart that is written by the clock keeps a replay behind

- Status: open
- Test: `tests/bugs/rollback/a-restart-that-is-written-by-the-clock-keeps-a-replay-behind`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Shows: the lost course wrote `restart.0007`, and the replay writes `restart.0009`. It never counts as caught up, so a later `STOP` file keeps the job, or fails it with its data right, and the message names `--feed`.
- Cause: nothing tells that name from one that a slower rank has yet to write.

[2b934b00](../work-set-aside.md) counts each rank's names of a series, which needs a message from a mount before each new name. [Stand-ins](../gaps-in-the-rule-on-inputs.md#catching-up) need none, and so must leave out names that differ only in digits.

This most likely keeps `tests/independent/run --defaults` out of CI too. Its ranks race for names such as `taken-STEP-RANK`, and a replay has other winners. As it stands it failed two runs of three. With a wait
for the replay before its last order, three runs of four had not ended after 210 s, and the fourth was stopped for an earlier order.
