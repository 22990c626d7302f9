# A finished file that is compressed while its replay writes it stays short, and the job succeeds

- Status: open
- Test: `tests/bugs/undo/a-file-that-is-compressed-while-its-replay-writes-it-stays-short`
- Rank: 1 (model-labelled)
- Group: archived-in-a-replay
- Found by: a tester (a model)
- Promise: Finished output may be moved, compressed or packed at any time, and a rollback leaves the archive whole or is refused (docs/undo.md).
- Shows: the user compresses a month's finished files in turn, as `gzip january.*` does. A node is lost after the first, so `gzip` gets the replay's half-written second file and removes it. The rank writes the rest to a file with no name. The archive has 10 of 31 days, and job and `gzip` give 0. The lost course's bytes stay in `undone-1`, which `run` names at the end as after many right jobs.
- Cause: nothing looks at whether a file loses its name before the replay has reached its goal for that name (read). `may_have_seen_change` in the read set lets an archived file pass, and `check_replay` in the console lets a job succeed that never caught up.
- Repeats: 3 of 3 at 40c9f99f, and the control is right. It also shows for a cloud rank, for a file that was begun before the snapshot, and at 953f10fe.
- An idea for a fix: count it as a departure if another process takes a name from a file that is short of its goal. A rollback would then write that file again.
