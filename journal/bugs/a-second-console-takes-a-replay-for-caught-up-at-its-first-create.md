# After a console's death in a rollback, the replay counts as caught up too soon

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-second-console-takes-a-replay-for-caught-up-at-its-first-create`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A replay that sees a changed input before catching up is kept for `resume --feed`, or fails.
- Shows: the watch ends when the replay opens its result. It then uses Tuesday's forcing for Monday, with status 0
- The tester's cause: crates/state/undo/src/journal.rs:222 computes the goals anew, and inputs/progress.rs:23 measures them by files that the first console has already set aside
- The tester's remedy: take goals from the ledgers alone, or store them before the first change
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

A second console measured the goals on half-undone files. They are now stored in the rollback's plan, and come from the ledgers. See [the design](../gaps-in-the-rule-on-inputs.md#catching-up).
