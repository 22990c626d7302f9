# Turning snapshots off silently ends the watch over a replay

- Status: fixed
- Test: `tests/bugs/recovery/undo/turning-snapshots-off-ends-the-watch-over-a-replay`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A replay that sees a changed input before catching up is kept for `resume --feed`, or fails.
- Shows: the first day uses Tuesday's forcing, with status 0 and no warning
- The tester's cause: crates/state/undo/src/journal.rs:162: `rest` ends the replay, however far behind it is
- The tester's remedy: go on recording until the replay has caught up, and fail the job if it departs
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The recording stopped with the last snapshot, and the watch with it. It now goes on until the replay has caught up. See [the design](../gaps-in-the-rule-on-inputs.md#catching-up).
