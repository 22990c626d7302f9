# After a snapshot, removing the old restart file frees no room, so the new one is cut short

- Status: fixed
- Test: `tests/bugs/recovery/undo/removing-the-old-restart-file-frees-no-room-after-a-snapshot`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use, with no fault (a disk with room for one restart file and not for two; the job removes the old one first for that reason). Snapshots are taken by default once a job leaves home.
- Promise: V1, B1. The old manual's `undo.md` (Disk space) says that a copy is held, but for a full disk it says "The write itself went ahead".
- Shows: expected a new file of 20 MiB on the disk of 32. The write fails with `ENOSPC` at 12 MiB, with the old file gone. `run` says nothing, exits with 0 and then deletes its hidden copy of the old file, so no whole restart file is left and the disk has room. Seen once: the same from a cloud. Writing over the file with `O_TRUNC` works.
- Repeats: 3 of 3 runs; the control (no snapshot) 0 of 3
- The tester's cause: the journal keeps a removed file by a link, which always succeeds, and nothing gives that up when the disk fills (from the old manual's `undo.md`; the code was not read). `rollback-needs-twice-the-disk` is the like after a rollback; this needs none.
- The tester's idea for a fix: when a write would not fit, drop what the journal holds and mark the snapshot as not restorable, or take a new snapshot first. A quota does not show in `statvfs`, so watch for `EDQUOT` too.
- Found by: the clients tester (a model)

## The fix

The cause was as guessed. Before a write, a writer now compares its length with the room on the disk. If it would not fit, or would eat into a small reserve, and the journal holds room there, the writer frees all that the journal holds and tells the console that no rollback can pass. The write then fits as it would at home. The job is unprotected until its next snapshot, and home's copy is useless until it is refreshed.

Giving up at the removal, whenever the file is larger than the room, would have cost snapshots to jobs that never write it again. Probing with `fallocate` would see a quota too, but 2,000 probes would fill the disk themselves. So a user's quota is still not foreseen, and nor are stores through a mapping. A writer asks for the room once a second, or after 1/8192 of what it saw, since that is a round trip on a file server. `cp` asks to write 2 GiB whatever its source, so such calls are bounded by the source's size.
