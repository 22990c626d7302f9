# A namelist with the inode number of a copied log changes in a later rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-namelist-with-the-inode-number-of-a-copied-log-changes-in-a-later-rollback`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A snapshot holds the ranks' open inputs of up to 1 MiB, so you may replace a namelist (the old manual's `recovery.md`).
- Shows: a rollback gives a followed log's name to a copy, and ext4 later gives its inode number to the user's namelist. A rank opens that, the user replaces it with `sed -i`, and a second node is lost. The restored rank reads the new namelist, with status 0 and no word.
- Cause: `Store::note_replaced` keeps a bare inode number until the job ends, with no disk, time of birth or snapshot. `choose` in crates/library/checkpoint/src/descriptors/saved.rs takes whatever has the name for such a number (read).
- Repeats: 5 of 5 at 40c9f99f, and the control is right.

## The fix

A note names the snapshot to which its rollback went, and counts only in a rollback to that one or an earlier. The list is then shorter too, since it no longer grows for the job's whole life.

To compare the bytes for a listed number too would pass the script, but not cover a namelist that is newer than the process. It would also give a spare to a rank whose file another rank first wrote during the snapshot.

Left: a note still has no disk or time of birth. So it can be taken for an input with the same number on another disk, or for a replaced input whose number a copy has got, if that copy is itself copied in a second rollback to the
same snapshot (read, not tried).
