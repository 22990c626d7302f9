# A pipe loses timer lines of steps that were never replayed

- Status: fixed
- Test: a row of `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Rank: 2 (model-labelled)
- Kind: lost output
- Takes: an ordinary fault, a pipe, and a coarse timer on a line of its own, as in `dynamics 11 ms`
- Promise: R1, R15
- Shows: after the replay has caught up, 7 to 9 of 19 new steps lack a line or have other lines than the rank wrote. The status is 0.
- Repeats: 2 of 2 on c122b044, and 2 of 2 on e5adb7ec. The control passes.
- The tester's cause: `Replay::decide` leaves a superseded line among the spare ones for good. Any later equal line is skipped for it, on both streams, and some withheld line may be printed in its place.
- The tester's idea for a fix: once a member has passed all its places in step, let no line be skipped for its superseded ones.
- Regression: no: 3256a696 has it. But 227c2070 widens it to `dyn (ms): 11`, which was 7 lines short, against one too many on e5adb7ec.
- Found by: a review tester (a model)

## Fix

The tester's cause was right. There was a second: a reading that equalled another step's made the rank seem out of step, unless its unit came first.
Past the end of a member's old course, a timer's line is now printed if it may be equal by chance. [Matching replayed output](../matching-replayed-output.md#equal-by-chance) has the rule.
`the_steps_after_a_replay_keep_their_coarse_readings` shows it too.

- The tester's idea would lose results: a farm that replays `a` as `b`, `a` has also passed all its places in step.
- Cost: a result that only a duration names may come twice.
  `run` splits each line into words a few more times once a replay has differed.
- Left: [what has the very bytes of a farm](timed-results-under-a-counter-are-missing-from-a-pipe.md#the-same-doubt-without-a-time).

## How it ended

The code that matched lines by their words is gone. [A pipe now gets a line once a snapshot covers it](pipes-lose-or-repeat-lines-after-a-rollback.md).
