# A rollback silently undoes the user's in-place edit if it comes within 2 s of the job's write

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-silently-undoes-an-edit-made-just-after-the-jobs-write`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R13, R14 (X40 excuses it)
- Shows: the job updates one field of a file, the user at once corrects another and syncs, and a node is lost. Expected the edit to stay, or a clash, as when it comes 4 s later. Got no word and status 0, and the edit is in no file.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/undo/src/clash.rs:66-78 tells writers apart only by size and by a time stamp with 2 s of slack (ledger.rs:25), and restore.rs puts back whole blocks (read; the control agrees).
- The tester's idea for a fix: undo only the byte ranges that the job wrote, or compare the rest of each saved block with the file and call a difference a clash. That would also cover network file systems, where times are not used at all.
- Found by: the known tester (a model)

## The fix

The cause was as read. A writer now notes the stamp that its write left, and the ranges that it overwrote. Either shows this edit, and the rollback stops with the file's name. See [Whose change is it?](../whose-change.md).
