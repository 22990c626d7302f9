# The loss of a home node ends the job if its rank had mapped an open file since the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-lost-ranks-mapped-file-makes-the-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: an ordinary fault
- Regression: yes
- Promise: The old manual's `undo.md` (a file that a rank on a lost node had mapped for writing gets a copy, and the job goes on)
- Shows: a rank keeps a file open, and at each step maps it, stores and unmaps it. Its home node is lost. Expected: the job runs again. Got: "rank 1 cannot restart on home-2: it writes .../count.1, which is not on storage that the target shares", and status 1. No other process touches the file.
- Repeats: 3 of 3 runs at deca666. The control (the cloud's node is lost) and the release are right.
- The tester's cause: as in a-hard-linked-backup-of-open-output-makes-the-rollback-fail: the copy has a new inode, and the restore asks for the old one.
- The tester's idea for a fix: the same.
- Found by: the second tester of the fixes (a model)
- Later: 180e56d on main passes the renewed inodes on, and may cure this. No build of it was at hand, so run this script on it.

## The fix

The cause was as read: a restore still asked for the old inode. A node now asks the console which inodes were replaced, and its check of the image, the restorer and the rank's own check all accept a copy for those. `ranks_go_on_with_the_copies_of_their_archived_and_mapped_files` holds it too, for ranks at home and in a cloud. See [Whose change is it?](../whose-change.md).
