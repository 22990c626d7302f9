# A rank that arrives on a node removes another rank's empty scratch directory

- Status: fixed
- Test: `tests/bugs/files/temporary/move-removes-another-ranks-empty-scratch-directory`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (each node's rank makes $TMPDIR/work; one removes its own after a snapshot, and is then moved to a node whose `work` is empty just then)
- Promise: V15 (only versions that the rank itself left are touched), V2
- Shows: rank 1, which never moved, should be able to write in its directory. After the shrink that has gone, and `fopen` gives ENOENT.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: all directories have one stamp (crates/library/checkpoint/src/temporary/placing.rs:27), and saved/restoring.rs:29 removes every listed version that the rank no longer has, on whatever node it reaches, even one where it has never been (read).
- The tester's idea for a fix: record the site with each version, and remove it only there, and only if the inode number and time of birth agree.
- Found by: the moves tester (a model)

## The fix

- Cause: As the tester read it: all directories have one stamp.
- Fix: Only the very directory that the rank had is removed. See [the design](../temporary-files.md#whose-file-is-it).
- Cost: None.
