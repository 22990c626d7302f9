# Piped logs that name their steps come twice after a rollback

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault, and a timed log in a pipe or a shared file
- Promise: R15, X44. The old manual's `undo.md` excepts only a log that does not number its steps
- Shows: all 30 replayed steps come twice for two like timers under `step N`, for a WRF line with a clock before it, for `CLOCK Step 5 min 271.3`, and for `1234 INFO cycle 5`. Of 21 forms that I tried, 11 are now doubled, and none was before. Among them is `DATE CLOCK INFO model time 0.25`.
- Repeats: 3 of 3. The control passes.
- The tester's cause: a name has only the measurements before the first that differs, so a leading clock hides the model time. `5 min` counts as a measurement. Two like timers under one heading count as a list. Without `skip(1)`, a first word that differs is refuted by any other line.
- The tester's idea for a fix: name a line by the measurements that both versions share, wherever they stand. If a heading came in step, take the lines under it for a list only when their number differs from the old course's.
- Regression: yes, from 227c2070. e5adb7ec and 3256a696 pass.
- Found by: a review tester (a model)

## Three of the four forms are mended

The tester's causes were right. `a_timed_log_has_each_step_once_and_in_order` now has these forms.

| Form | Rule |
|---|---|
| Like timers under one step | Up to 8 lines whose only measurement is a duration are no list. If that happens under just one heading, they are printed at the job's end |
| A clock, then the model's time | The second measurement names a line if a logger's clock comes first and only durations follow |
| `Step 5 min 271.3 max 303.5` | `min` is no unit in a line that has `max` |

## Why it is open

`1234 INFO cycle 5` still comes twice. It has the shape of a farm's `17 done count 5`, where the first word is the result. Taking it for a second version
[lost such results](timed-results-named-by-a-fraction-are-missing-from-a-pipe.md), and a lost line is worse than a doubled one.

Naming a line by any measurement that both versions share was rejected for that reason too: in `alpha 0.25 took 1.3 s` the shared one may be the time. So a log also comes twice if a duration precedes
its model time, or if it has nothing but times. `comparison.rs` demands only that `WHOLE INFO step ID` and the log of times lose nothing. They have 4,550 and 4,599 of 4,599 replayed lines twice.

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
