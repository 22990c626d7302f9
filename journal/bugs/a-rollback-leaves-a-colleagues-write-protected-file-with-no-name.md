# A rollback takes a colleague's write-protected file away

- Status: fixed
- Test: `tests/bugs/security/users/a-rollback-leaves-a-colleagues-write-protected-file-with-no-name`
- Rank: 2 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed. A rollback destroys no bytes: they go, synced, to `undone-N`, until rewritten equal; `run` prints where. A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75).
- Shows: status 75. The file has neither name, only a link in the user's private journal, which the manual says to delete when giving up. `resume` fails alike
- The tester's cause: crates/state/undo/src/restore.rs:210 unlinks the new name, and line 266 may then not link the old one, under `fs.protected_hardlinks`
- The tester's remedy: undo a rename by a rename; never remove a name before its successor exists
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a file that may not be linked gets its name by a rename of the journal's link. See [planned rollbacks](../planned-rollbacks.md).
