# After a hard-linked backup and a rollback, a model's output goes to nameless files, and the job succeeds

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-hard-linked-backup-makes-a-rollback-lose-the-output-silently`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Regression: yes
- Promise: The old manual's `undo.md` ("The program then ends with the files and output of an undisturbed run"; a file that another process has linked elsewhere gets a copy)
- Shows: a Fortran model opens an earlier run's logs (under 1 MiB) with `position='append'`, and a snapshot is taken before it writes. It adds a line, the user runs `cp -l diag.? BACKUP`, and a node is lost. Expected: `one two three` in each log. Got: "the job runs again", status 0, no warning, and each log holds only `one`. All that home and cloud ranks write from then on is lost.
- Repeats: 3 of 3 runs at deca666. The control (plain `cp`) and the release are right.
- The tester's cause: read, not proved. undo/src/renewal.rs gives the name to a copy with a new inode, and notes that with `Store::note_replaced`, but only a test reads `replaced()`. In checkpoint/src/descriptors/saved.rs, `spare` takes a writable file that is older than the process for an input. `choose` then finds another inode, and rebuilds the spare as a nameless file that is open for writing.
- The tester's idea for a fix: tell restored ranks which inodes were renewed. A descriptor that writes should not fall back on a spare with no word.
- Found by: the second tester of the fixes (a model)
- Later: 180e56d on main passes the renewed inodes on, and may cure this. No build of it was at hand, so run this script on it.

## The fix

The cause was as read: a restore still asked for the old inode. A node now asks the console which inodes were replaced, and its check of the image, the restorer and the rank's own check all accept a copy for those. `ranks_go_on_with_the_copies_of_their_archived_and_mapped_files` holds it too, for ranks at home and in a cloud. See [Whose change is it?](../whose-change.md).
