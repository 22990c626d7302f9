# A restart that is written by the clock keeps a replay behind

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-restart-that-is-written-by-the-clock-keeps-a-replay-behind`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Shows: the lost course wrote `restart.0007`, and the replay writes `restart.0009`. It never counts as caught up, so a later `STOP` file keeps the job, or fails it with its data right, and the message names `--feed`.
- Cause: nothing tells that name from one that a slower rank has yet to write.

[2b934b00](../work-set-aside.md) counts each rank's names of a series, which needs a message from a mount before each new name. [Stand-ins](../gaps-in-the-rule-on-inputs.md#catching-up) need none, and so must leave out names that differ only in digits.

This most likely keeps `tests/independent/run --defaults` out of CI too. Its ranks race for names such as `taken-STEP-RANK`, and a replay has other winners. As it stands it failed two runs of three. With a wait
for the replay before its last order, three runs of four had not ended after 210 s, and the fourth was stopped for an earlier order.

## The fix

Ledgers now say which rank has made each name with a digit, as 2b934b00's did. A mount sends one unawaited message for that. A name that only the replay has made stands in for one of the same rank's that differs only in digits.
A rank that repeats its names makes a new one only after all the old, so nothing changes for it. Names are paired and not counted, since a count rises twice for a log that is archived and made again.

A farm whose replay deals its tasks differently can now count as caught up while one worker is still on an old task. That is a guess, like [the others](../gaps-in-the-rule-on-inputs.md#catching-up) about a replay that differs.
`a_name_with_another_number_stands_in_only_for_the_same_ranks` tests it through repeated losses. The independent check was not run again.
