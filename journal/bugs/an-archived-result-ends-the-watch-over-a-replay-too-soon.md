# A replay counts as caught up when it opens a result that the user had archived

- Status: fixed
- Test: `tests/bugs/recovery/undo/an-archived-result-ends-the-watch-over-a-replay-too-soon`
- Rank: 1 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Finished output may be moved, compressed or packed at any time, and the archive stays whole. A replay that sees a changed input before catching up is kept for `resume --feed`, or fails.
- Shows: the user's script moves Monday's result away and brings Tuesday's forcing. The replay writes Monday's result again from Tuesday's forcing, with status 0
- The tester's cause: crates/state/undo/src/inputs/progress.rs:23 measures work by the file that has the name now, and :51 takes a missing one for no work
- The tester's remedy: take goals from the ledgers alone
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

Work was measured on the file that had the name at the rollback. The ledgers now say which file the job had there, and keep its work even when its inode number is used again. See [the design](../gaps-in-the-rule-on-inputs.md#catching-up).
