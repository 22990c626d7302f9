# A rollback replaces a file that another process has locked, and what that process then writes is lost

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-takes-a-locked-file-from-under-another-writer`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: Only the job's own changes are undone, and what another process made or changed stays. `flock` locks hold.
- The tester's cause: 39726256 gives the name of a changed file to a copy if `is_locked` (crates/state/undo/src/renewal.rs) finds any exclusive lock on it. It does not ask whose the lock is, so a live outsider's counts as the lost node's. The outsider keeps a file with no name.
- The tester's idea for a fix: Make the copy only if a lost node's rank is known to have locked that file, and its node may be alive. Otherwise undo in place, as before. If the holder cannot be told, undo the commit: the old bug ended the job with an error, and this one loses data in silence.
A job and another process of the same user append to one results file, each under `flock`. The other has the lock when a node is killed, and writes its line just after the rollback.
The write succeeds, the job ends with status 0, `run` says nothing of the file, and the line is gone. Meanwhile a second process can take the same lock.
Any process that has the file open at that moment is cut off in the same way, as are all that wait for the lock. A second job, an editor or a database client would do.
It showed in 2 of 2 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right.

## The fix

The cause was as read, and the change that brought it is undone. For the bug before it, [a paused node's lock](a-paused-home-nodes-lock-blocks-the-replay.md), a rollback waits instead.
