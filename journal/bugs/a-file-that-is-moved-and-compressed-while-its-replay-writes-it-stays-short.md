# A file that is moved and compressed while its replay writes it stays short

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-file-that-is-moved-and-compressed-while-its-replay-writes-it-stays-short`
- Rank: 1 (model-labelled)
- Found by: a fixer (a model)
- Promise: Finished output may be moved, compressed or packed at any time, and a rollback leaves the archive whole or is refused.
- Shows: the user moves a replay's half-written file to `archive/`, and compresses it there. The archive has 10 of 31 days, and job and `gzip` give 0. The lost course's bytes stay in `undone-1`.
- Cause: [the fix for a file that is compressed in place](a-file-that-is-compressed-while-its-replay-writes-it-stays-short.md) goes by the file's name. A writer forgets that at a snapshot, and the kernel then gives the name in the archive, which the lost course has not used (read).

## The fix

If the lost course has not used the file's last name, the mark holds its number and handle. The console finds the first name in the ledgers, or among the files that were open at the snapshot, and judges that name as before.
Scratch files get no such mark if the job has removed them in the same interval, or if they never had a name.

It was also tried with a cloud rank, and with a buffered file that had no write before the move, whether opened before the snapshot or after. Each stops with the file's name. A file that is only moved is written to its end.

A writer could have remembered first names across snapshots. That was rejected, since it would not know a file before the first write, and would forget it when the rank moves.

Left: the mark needs a handle, which only a local disk or NFS gives. It also misses an older file that the replay opens anew, if that is moved before the first write.
