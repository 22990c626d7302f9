# A piped log's timer lines come twice after a rollback

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 2 (model-labelled)
- Kind: broken promise (output is doubled, none is lost)
- Takes: `run ... | tee`, a lost node, and a log line with a whole-number measurement that no unit follows, such as `time per step (us): 10123`
- Promise: R1 and R15: the output of an undisturbed run, and replayed lines are not repeated. The old manual's `undo.md` allows that a farm's "result may come twice", but this is one rank that is in step throughout
- Shows: 60 steps have 90 timer lines. The 30 second versions come in a block, without their steps. The last note says that ranks "ended before they had caught up", which is untrue
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: 97d99402. The beginning `time per step us :` has `Sequel::Several`, which refutes each withheld line (read, not proved)
- The tester's idea for a fix: do not refute a line whose rank's next line is the expected old one in its place. Take a unit before a number as well
- Regression: yes: 3256a696 (3 of 3) and e5f3701a (2 of 2) are right
- Found by: a review tester (a model)

## Fix

The tester's cause was right. There was a second: a reading that by chance equals another step's made the rank seem out of step. A line that ends with a unit and then its only number is now a timer,
and an equal reading elsewhere proves nothing. `a_timer_comes_once_though_its_reading_equals_another_steps` shows that.

The tester's first idea would lose results. `step 11`, `iterations 31`, `step 12` is in step throughout, and so is a farm's `got 11`, `task 31`, `got 12`. So a whole number with no unit
still gives both versions, which loses nothing.

Cost: a result that only such a number names (`size (kB): 64`) could be lost, which [was mended later](a-result-that-a-size-names-is-missing-from-a-pipe-again.md).

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
