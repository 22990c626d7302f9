# A paused home node that returns stores into the mapped result file of a job that has succeeded

- Status: fixed
- Test: `tests/bugs/recovery/undo/paused-node-stores-into-the-mapped-results-of-a-finished-job`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (with a file that was mapped for writing after the snapshot)
- Promise: R9 (X42 excuses only writes that the kernel had already taken)
- Shows: home-1 is paused, the job rolls back, syncs "finished" into its file and exits with 0. Then home-1 resumes. Expected the file to stay. Got "at step 14": the old copy ran on until its agent killed it. Nobody is told.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: the fence is a check before each system call (crates/state/undo/src/recorder.rs:307), and a store through a mapping makes none (read). So this stays when paused-node-overwrites-the-results-of-a-finished-job is fixed.
- The tester's idea for a fix: when a lost node's rank had a file mapped for writing, let the rollback give that name a fresh inode, so that the old mapping leads nowhere; or refuse the rollback with the cause.
- Found by: the known tester (a model)

## The fix

The cause was as read. A ledger now says which files its writer has mapped, and that the writer has ended. A rollback gives all the names of any other mapped file to a copy. It costs a copy of the file, and its inode number. See [Whose change is it?](../whose-change.md).
