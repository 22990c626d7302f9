# A rollback cuts a finished file under a process that is archiving it, so the archive is short

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-cuts-a-finished-file-while-it-is-being-compressed`
- Rank: 1 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Finished output may be moved, compressed or packed at any time, and the archive stays whole.
- Shows: job and packer give 0, and the archive has 1 of 8 MiB. Once the original is removed no copy is left
- The tester's cause: crates/state/undo/src/restore.rs:298 cuts in place. renewal.rs:33 knows others' links, but not their descriptors
- The tester's remedy: give the name to a copy unless nobody else can have the file open (a write lease tells, on a local disk)
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the name goes to a copy unless a lease shows that nobody reads the file (`outsiders.rs`). See [planned rollbacks](../planned-rollbacks.md).
