# A rollback brings a private directory back as a public one, until it is full

- Status: fixed
- Test: `tests/bugs/security/users/a-rollback-opens-a-private-directory-while-it-fills-it`
- Rank: 1 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: security
- Trigger: ordinary fault
- Promise: A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed.
- Shows: during the rollback a colleague reads a file in a directory of mode 700
- The tester's cause: crates/state/undo/src/restore.rs:269 makes it with the console's umask, and links its files in. Line 164 gives it its mode last
- The tester's remedy: make directories with mode 700, and narrow any rights before putting old contents back
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a directory is made for its owner alone, or narrowed to its old mode, before it is filled. See [planned rollbacks](../planned-rollbacks.md).
