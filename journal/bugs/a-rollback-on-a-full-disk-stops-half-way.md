# A rollback that runs out of room leaves some files taken back and others not

- Status: fixed
- Test: `tests/bugs/sites/disks/a-rollback-on-a-full-disk-stops-half-way`
- Rank: 2 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75).
- Shows: Of two restart files on two disks, one is at the old step and one at the new. `run` exits 75 with "its files cannot be taken back", and no word that some were. `resume` mends it.
- The tester's cause: crates/state/undo/src/journal.rs:237 runs store after store, and restore.rs:82 batch after batch. Each finds its room only as it goes.
- The tester's remedy: Make all copies and reserve all room, in every store, before the first change.
- Repeats at 953f10fe: 3 of 3; control right 1 of 1
- Fix: every store makes all its copies, and checks its room, before any changes a file. See [planned rollbacks](../planned-rollbacks.md).
