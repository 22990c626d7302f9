# A rollback silently removes the user's empty flag file, if the job has used that name since the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-removes-the-users-empty-stop-file`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R13 (the old manual's `undo.md`: "What another process made or changed stays, such as a `STOP` file")
- Shows: the job makes and removes `STOP`. Three seconds later the user runs `touch STOP`, and a node is lost. Expected: the file stays, or `run` names the clash. Got: it is gone, and the job runs on. With one byte in it, it would be a clash.
- Repeats: 3 of 3 runs; the control (the job never used the name) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/clash.rs:64, `is_harmless` (read). Any empty file at a name that the job has used is taken for the job's own, though a flag or lock file means something by being there.
- The tester's idea for a fix: note the birth of each file that the job makes, and treat another as a clash, or leave it. Directories, links and pipes that another process put at such a name pass `in_bytes` in the same way.
- Found by: the leads tester (a model)

## The fix

The cause was as read. The ledgers know each file that the job made, by its handle. Another's empty file under a name that was free stays, and the job goes on; anything else there is a clash. See [Whose change is it?](../whose-change.md).
