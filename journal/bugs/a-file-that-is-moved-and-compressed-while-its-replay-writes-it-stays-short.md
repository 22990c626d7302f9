# A file that is moved and compressed while its replay writes it stays short

- Status: open
- Test: `tests/bugs/undo/a-file-that-is-moved-and-compressed-while-its-replay-writes-it-stays-short`
- Rank: 1 (model-labelled)
- Group: archived-in-a-replay
- Found by: a fixer (a model)
- Promise: Finished output may be moved, compressed or packed at any time, and a rollback leaves the archive whole or is refused.
- Shows: the user moves a replay's half-written file to `archive/`, and compresses it there. The archive has 10 of 31 days, and job and `gzip` give 0. The lost course's bytes stay in `undone-1`.
- Cause: [the fix for a file that is compressed in place](a-file-that-is-compressed-while-its-replay-writes-it-stays-short.md) goes by the file's name. A writer forgets that at a snapshot, and the kernel then gives the name in the archive, which the lost course has not used (read).
- An idea for a fix: mark the file by its number and birth, which the ledgers tie to its first name. The marks then need another bound, since each of the job's own scratch files would get one.
