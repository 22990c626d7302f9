# A console that takes over a rollback destroys what the user wrote meanwhile

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-second-console-finishes-a-rollback-over-the-users-edit`
- Rank: 2 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out. A rollback destroys no bytes: they go, synced, to `undone-N`, until rewritten equal; `run` prints where.
- Shows: the user's line has gone from `logbook`, and is not in `undone-*` either. Status 0, no warning
- The tester's cause: crates/state/undo/src/rollback.rs:118 and journal.rs:228 check no clash or input once a rollback has begun. The file is renewed, and the old inode goes with its interval; disk.rs `publish` drops a copy whose name is taken (read)
- The tester's remedy: record the plan and each file's stamps, check those in a second try, and never drop a copy for its name
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a second console runs all the checks, against the stored plan (`an_edit_between_two_tries_at_a_rollback_is_never_undone`). See [planned rollbacks](../planned-rollbacks.md).
