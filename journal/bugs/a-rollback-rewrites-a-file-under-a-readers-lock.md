# A rollback rewrites a file in place while another process copies it under a lock

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-rewrites-a-file-under-a-readers-lock`
- Rank: 1 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Finished output may be moved, compressed or packed at any time, and the archive stays whole. An append lands once, and whole up to 1,020 KiB; races for a name have one winner; locks hold across all nodes.
- Shows: the job writes only under `flock`, yet the copy is half the newer restart and half the older. All give 0
- The tester's cause: crates/state/undo/src/restore.rs:298 takes no lock, and renewal.rs:33 does not know of readers
- The tester's remedy: give the name to a copy unless nobody else can have the file open
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the name goes to a copy unless a lease shows that nobody reads the file (`outsiders.rs`). See [planned rollbacks](../planned-rollbacks.md).
