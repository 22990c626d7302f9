# A replay is not watched if the lost course's only sign was a flag that it made and removed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-busy-flag-that-came-and-went-leaves-the-replay-unwatched`
- Rank: 1 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A replay that sees a changed input before catching up is kept for `resume --feed`, or fails.
- Shows: the user's script brings Tuesday's forcing once `BUSY` has gone. The replay computes Monday with it, with status 0
- The tester's cause: crates/state/undo/src/inputs/progress.rs:54 drops such names from the goals as scratch files, and :81 then ignores the sum, so the watch ends before any rank runs
- The tester's remedy: always require the sum of turns and bytes
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

Names that the job had made and removed were no goals. They now are, unless the replay draws a like name in their place. The sum over all names, which the tester proposed, could be met by a faster rank. See [the design](../gaps-in-the-rule-on-inputs.md#catching-up).
