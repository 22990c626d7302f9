# A finished file that is compressed while its replay writes it stays short, and the job succeeds

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-file-that-is-compressed-while-its-replay-writes-it-stays-short`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: Finished output may be moved, compressed or packed at any time, and a rollback leaves the archive whole or is refused (the old manual's `undo.md`).
- Shows: the user compresses a month's finished files in turn, as `gzip january.*` does. A node is lost after the first, so `gzip` gets the replay's half-written second file and removes it. The rank writes the rest to a file with no name. The archive has 10 of 31 days, and job and `gzip` give 0. The lost course's bytes stay in `undone-1`, which `run` names at the end as after many right jobs.
- Cause: nothing looks at whether a file loses its name before the replay has reached its goal for that name (read). `may_have_seen_change` in the read set lets an archived file pass, and `check_replay` in the console lets a job succeed that never caught up.
- Repeats: 3 of 3 at 40c9f99f, and the control is right. It also shows for a cloud rank, for a file that was begun before the snapshot, and at 953f10fe.

## The fix

A writer leaves a mark in the replay's interval when it writes to a removed file whose name the lost course has used. It is a departure if the ledgers show that the job has not taken that name itself, and the name is short of
its goal. The job is then kept, or fails if it has ended, with the file's name. `resume --feed FILE` writes the file anew, unless a snapshot has followed the removal. The lost course's bytes stay set aside.

To judge by the goal alone was rejected. A file that is only moved is still written to its end, and one that is mapped, or shorter in the replay, never reaches its goal, so archiving either would have stopped a right job.

[A file that is moved first](a-file-that-is-moved-and-compressed-while-its-replay-writes-it-stays-short.md) is known by its handle.

Left: no write to a removed file shows if the archiver only copies it, if the replay ends it between the archiver's last read and the removal, if the stores go through a mapping, or if an NFS client hides the removed file.
