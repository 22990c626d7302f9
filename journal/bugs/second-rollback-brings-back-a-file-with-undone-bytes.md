# After two rollbacks a removed file comes back with bytes from an abandoned timeline

- Status: fixed
- Test: `tests/bugs/recovery/undo/second-rollback-brings-back-a-file-with-undone-bytes`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case
- Promise: R12 (a file has its old bytes), R9, R8
- Shows: after home's copy is taken, a rank opens `work` and unlinks it. After a second snapshot it adds one to a counter in the open file. A node is lost, and then the cloud is abandoned. Expected: the replay finds the counter at 0, and prints `ok`. Got: `work` comes back with the counter at 1, and the job exits with 0 and a wrong result.
- Repeats: 3 of 3 runs; the control (only the abandon) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/past.rs:122 (read). The first rollback reads only the later interval, where the file is "work (deleted)" and so counts as `New`. Its saved blocks are not put back, and are discarded. But the earlier interval keeps that very inode, which the second rollback links back as it is.
- The tester's idea for a fix: in `locate`, also look for a `Kept` link in the intervals before the rollback's snapshot, and restore the bytes there.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. A file that has no name of its own is looked for in the earlier intervals too, and gets its bytes back there.
