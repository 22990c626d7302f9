# A snapshot that was called safe cannot be restored if the rank has a descriptor near its soft limit

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/safe-snapshot-cannot-be-restored-with-a-descriptor-near-the-limit`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (a descriptor's number is near the soft limit, here the usual 1,024 with a higher hard one) and a lost node
- Promise: R1, R4
- Shows: the rank has ten files open, the last as 1,023. `snapshot` is done. After a loss each node says "cannot copy a descriptor: invalid argument", and the job fails. Seen once each: with 985 output files open in a cloud the snapshot is done too and `shrink` is refused; with 20 or fewer free numbers a snapshot is refused with the false cause "its open file /dev/null has been renamed or replaced".
- Repeats: 3 of 3 runs; the control (the ten lowest stay open) 0 of 3
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs, `set_aside` (read). It needs a batch of numbers above the program's highest, under the program's own soft limit. Saving does not check for that room. `flush_and_check_names` takes `EMFILE` for a replaced file.
- The tester's idea for a fix: raise the soft limit to the hard one while saving and restoring, or use free numbers below. Refuse the snapshot if there is no room.
- Found by: the clients tester (a model)

As read. A new copy now keeps its own descriptors in any numbers that the program does not use, and saving and restoring raise the soft limit to the hard one while they work. If even that leaves fewer than 72 free, the stop is refused with the cause. A lack of descriptors is no longer taken for a replaced file.
