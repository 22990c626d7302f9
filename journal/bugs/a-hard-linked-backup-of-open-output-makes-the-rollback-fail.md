# A hard-linked backup of output that is still open makes the rollback fail

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-hard-linked-backup-of-open-output-makes-the-rollback-fail`
- Rank: 1 (model-labelled)
- Kind: the job ends
- Takes: an ordinary fault
- Regression: yes
- Promise: The old manual's `undo.md` (a file that "another process has moved or linked elsewhere" gets a copy, and the job goes on)
- Shows: Fortran ranks have their logs open. After a snapshot the user runs `cp -l diag.? BACKUP` (or `cp -al`), and a node is lost. Expected: the job runs again. Got: "rank 0 cannot restart on home-0: it writes .../diag.0, which is not on storage that the target shares", and status 1 with no snapshot left.
- Repeats: 3 of 3 runs at deca666. The control (plain `cp`) and the release are right.
- The tester's cause: read, not proved. undo/src/renewal.rs gives the name to a copy with a new inode, and notes that with `Store::note_replaced`, but only a test reads `replaced()`. The image's manifest and `Descriptors::choose` still ask for the old inode. Every renewal of an open file should meet this, also that after a console is replaced in mid-undo (not tried).
- The tester's idea for a fix: pass the renewed inodes to the targets and the restored ranks.
- Found by: the second tester of the fixes (a model)
- Later: 180e56d on main passes the renewed inodes on, and may cure this. No build of it was at hand, so run this script on it.

## The fix

The cause was as read: a restore still asked for the old inode. A node now asks the console which inodes were replaced, and its check of the image, the restorer and the rank's own check all accept a copy for those. `ranks_go_on_with_the_copies_of_their_archived_and_mapped_files` holds it too, for ranks at home and in a cloud. See [Whose change is it?](../whose-change.md).
