# A move from a cloud hides that a replay's half-written file was compressed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-move-from-a-cloud-hides-that-a-replays-half-written-file-was-compressed`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model)
- Promise: If you remove a file that a replay is still writing, the job is stopped (the old manual's `undo.md`).
- Shows: [the same as for a home rank](a-move-hides-that-a-replays-half-written-file-was-compressed.md), when the replay runs in a cloud and its rank comes home.
- Repeats: 1 of 1 at 6ecf0dcb.

## The fix

The kernel passes no empty write to a mount, so a cloud rank asks for room for the file's first byte, keeping its size, and sets its times back. That costs each snapshot or move a few round trips for each such file.
To cut the file to its own size was rejected, since that could drop what another process has just added.
