# A paused home node that returns after the job has succeeded empties the job's results

- Status: fixed
- Test: `tests/bugs/recovery/undo/paused-node-overwrites-the-results-of-a-finished-job`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R9; the old manual's `undo.md`: a node that comes back "finds at its next change of a file that the job has rolled back, and that call never runs". This is a new call, not one of X42's unsent writes.
- Shows: ranks write their result files only at the end. home-1 is paused, the job rolls back, finishes and exits with 0, and `result.1` is whole. Then home-1 resumes. Expected: the file stays. Got: the old copy of rank 1 runs its `fopen("result.1", "w")` before its agent kills it, and the file has 0 bytes. Nobody is told.
- Repeats: 4 of 4 runs; the control (the node is killed instead of resumed) is right in 3 of 3.
- The tester's cause: the only fence is the store's `notice` file, which crates/state/undo/src/journal.rs:150 removes at the job's end. A keeper opens it only at its rank's first change of a file. One that has not done so takes the missing file for "no snapshot has been taken" (recorder.rs:307 and :196), and lets the call run (read; the control agrees).
- The tester's idea for a fix: have the keeper open the notice when its rank is released from a snapshot or restore, or treat a missing notice as Fenced once it has been in a snapshot. A check of the keeper's own lease before each change would cover this and temporary files alike.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The keeper now looks for the journal when its rank is let go after a snapshot, a move or a restore. Once it has seen one, a missing notice is told to the console like any change that cannot be undone, and the call waits for the console's answer. A job that has ended gives none, so the call never runs. A user who deletes the journal of a running job only rules its rollback out.

Holding the caller at once would have hung such a job. Leaving a tombstone in the user's directory would have left litter. Looking at the first call after the freeze was too early, since the frozen rank makes calls before the console's mark.
