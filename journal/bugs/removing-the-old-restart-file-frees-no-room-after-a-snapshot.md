# After a snapshot, removing the old restart file frees no room, so the new one is cut short

- Status: open
- Test: `tests/bugs/rollback/removing-the-old-restart-file-frees-no-room-after-a-snapshot`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use, with no fault (a disk with room for one restart file and not for two; the job removes the old one first for that reason). Snapshots are taken by default once a job leaves home.
- Promise: V1, B1. docs/undo.md (Disk space) says that a copy is held, but for a full disk it says "The write itself went ahead".
- Shows: expected a new file of 20 MiB on the disk of 32. The write fails with `ENOSPC` at 12 MiB, with the old file gone. `run` says nothing, exits with 0 and then deletes its hidden copy of the old file, so no whole restart file is left and the disk has room. Seen once: the same from a cloud. Writing over the file with `O_TRUNC` works.
- Repeats: 3 of 3 runs; the control (no snapshot) 0 of 3
- The tester's cause: the journal keeps a removed file by a link, which always succeeds, and nothing gives that up when the disk fills (from docs/undo.md; the code was not read). `rollback-needs-twice-the-disk` is the like after a rollback; this needs none.
- The tester's idea for a fix: when a write would not fit, drop what the journal holds and mark the snapshot as not restorable, or take a new snapshot first. A quota does not show in `statvfs`, so watch for `EDQUOT` too.
- Found by: the clients tester (a model)
