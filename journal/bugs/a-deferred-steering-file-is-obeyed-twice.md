# A steering file that a rollback hid returns after the job has taken its replacement

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-deferred-steering-file-is-obeyed-twice`
- Rank: 1 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out.
- Shows: the user's file vanishes with no word, so the user writes it again. The job takes it twice, with status 0
- The tester's cause: crates/state/undo/src/deferred.rs:39 returns a file at any later snapshot at which its name is free
- The tester's remedy: return deferred files within the call that makes their directory, and say which are away
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a new directory is parked whole, and comes back within the replay's `mkdir`, or at the job's end. See [planned rollbacks](../planned-rollbacks.md).
