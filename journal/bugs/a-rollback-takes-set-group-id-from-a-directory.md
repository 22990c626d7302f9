# A rollback clears a directory's set-group-id bit, so later results leave the project

- Status: fixed
- Test: `tests/bugs/security/users/a-rollback-takes-set-group-id-from-a-directory`
- Rank: 2 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: for a guest by access list, the directory is 755 for 2755, and its new files have the user's own group. Status 0, no warning
- The tester's cause: crates/state/undo/src/restore.rs:164 calls `chmod` on every recorded directory, even with an unchanged mode. Linux clears the bit for a user outside the group
- The tester's remedy: change a mode only if it differs, and read it back
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a mode is set only if it differs. See [planned rollbacks](../planned-rollbacks.md).
