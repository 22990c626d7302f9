# A replay silently reuses archived dates across a new year

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `numbered-by-listing`
- Rank: 2 (model-labelled)
- Kind: wrong answer and lost data, status 0
- Takes: a model that names its output by the date after the latest that it lists, a start in a later month than those that were last archived, and a node lost before the new snapshot
- Promise: R1; the old manual's `undo.md`: "If the replay then goes back to old numbers, the job fails within seconds"
- Shows: with `2021-01` gone, the replay writes `2020-09` and `2020-10` for `2021-02` and `2021-03`. The job succeeds, and the next archiving replaces the real ones
- Repeats: 3 of 3; the control passes
- The tester's cause: `Numbering::follow` wants each number to be no higher, and month 9 is higher than month 1 (read, not proved)
- The tester's idea for a fix: order the numbers as one tuple. That alone would widen `compressing-old-output-fails-an-ensembles-right-replay`. For both, judge as `Series` does: by whether the replay still makes the names that are due
- Regression: no: b4dd50a1 leaves this case. e5adb7ec and 3256a696 are wrong too
- Found by: a review tester (a model)

## Why it is open

No fix has been built. `Numbering::follow` does compare each number by itself, and nothing in a name says whether its numbers are one date or a member and a day.
Ordering them as one tuple would fail replays that pass today, as [this check has done before](compressing-old-output-fails-an-ensembles-right-replay.md), and no tester had time for that.

The next thing to try is to treat a name that is lower only as a tuple as doubtful, which fails a replay only if it does not catch up. `snapshot JOB` after the archiving closes the gap.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
