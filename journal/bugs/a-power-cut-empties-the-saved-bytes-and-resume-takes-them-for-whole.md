# After a power cut a rollback restores a file from an empty copy of its old bytes

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-power-cut-empties-the-saved-bytes-and-resume-takes-them-for-whole`
- Rank: 1 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed. A rollback destroys no bytes: they go, synced, to `undone-N`, until rewritten equal; `run` prints where. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: `resume` refuses, and advises `--feed` if no other process writes there. With that the counter goes from 100 to 102 in one step, with status 0
- The tester's cause: crates/state/undo/src/touched.rs `save` syncs nothing on a local disk, though the job syncs its new bytes. restore.rs:298 accepts a short copy
- The tester's remedy: sync old bytes and ledger before the job's own sync or write-back can land; record and check each copy's length and checksum
- Repeats at 953f10fe: 4 of 4; control right 2 of 2
- Fix: old bytes are synced on every disk before the write that replaces them. The checksums are not, so `resume` may still ask for `--feed`. See [planned rollbacks](../planned-rollbacks.md).
