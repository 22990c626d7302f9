# A move hides that a replay's half-written file was compressed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-move-hides-that-a-replays-half-written-file-was-compressed`
- Rank: 2 (model-labelled)
- Group: archived-in-a-replay
- Found by: a tester (a model)
- Promise: Finished output may be moved, compressed or packed at any time. If you remove a file that a replay is still writing, the job is stopped (the old manual's `undo.md`).
- Shows: the user compresses a replay's half-written file, and the rank moves before its next write. The archive has 10 of 31 days, and job and `gzip` give 0. The lost course's bytes stay in `undone-1`.
- Cause: [the fix for a rank that stays](a-file-that-is-compressed-while-its-replay-writes-it-stays-short.md) marks a removed file's last name at a write. A move rebuilds that file with `O_TMPFILE`, so it has had no name (read). A rollback to a snapshot from after the removal should do the same (not tried).
- Repeats: 4 of 4 at 3d6976fb, and the control is right. It also shows before f2d81ac7.

## The fix

A rank that copies a deleted file which it can write first makes a write of no bytes to it. The journal sees that as it sees any other, so the same mark and the same stop follow, for moves and snapshots alike.

To list such files for the console was the first plan. But a move reports nothing to the console, and the mark needs the file's handle, which only the host with the disk can give.
