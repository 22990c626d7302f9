# A console that dies as a rollback ends leaves the replay unwatched

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-console-that-dies-as-a-rollback-ends-leaves-the-replay-unwatched`
- Rank: 2 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A replay that sees a changed input before catching up is kept for `resume --feed`, or fails. A console silent for 3 s is replaced: with no mounts nothing is lost or repeated; otherwise the job rolls back.
- Shows: the first day uses Tuesday's forcing, with status 0
- The tester's cause: crates/state/undo/src/journal.rs:241 commits with `mark` before `leave_in` has written the lost answers. The successor finds no store due (:192), and writes none
- The tester's remedy: build the new interval with its answers and course under another name, and commit by a rename
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: an interval is built under a draft name, with all its records, and published by a rename. `commits.rs` fails each call. See [planned rollbacks](../planned-rollbacks.md).
