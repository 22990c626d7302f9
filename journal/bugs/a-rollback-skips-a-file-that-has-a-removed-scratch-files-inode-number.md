# A rollback does not undo a file that has a removed scratch file's inode number

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-skips-a-file-that-has-a-removed-scratch-files-inode-number`
- Rank: 1 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: outputs that the user's script had prepared have the day's record twice (16 of 20), with status 0 and no warning
- The tester's cause: a second writer leaves a shape record under the inode's number (crates/state/undo/src/page.rs `touch`). The first record wins, so past.rs `locate` takes the later file for the scratch file, which is new
- The tester's remedy: key every record by birth or handle too
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a new file leaves no record, and an older one's has its birth (`identities.rs`). See [planned rollbacks](../planned-rollbacks.md).
