# A hard-linked backup of a large input stops a replay

- Status: open
- Test: `tests/bugs/recovery/undo/a-hard-linked-backup-of-a-large-input-stops-a-replay`
- Rank: 3 (model-labelled)
- Group: linked-backups
- Found by: a tester (a model)
- Promise: A job survives a lost node unless another process has changed, touched or removed one of its inputs (the old manual's `undo.md`).
- Shows: the user runs `cp -al in BACKUP` during a replay, which then reads a 3 MB file there. The job is kept with 75, since its results "cannot be trusted". The same backup between a snapshot and a loss refuses the rollback.
- Cause: a file of over 1 MiB is known by its time of change, which a new link moves (`needs_hash` in crates/state/undo/src/inputs/looks.rs, read).
- Repeats: 2 of 2 at 40c9f99f, and the control is right. It also showed for a cloud rank.

A profiler can do the same to the system's files. `perf record` links each program and library that it has sampled into `~/.debug`, which changes their `ctime`.
Two tests of a whole run had a rollback refused for `python3.11` and `libpcre2` in that second, and the one with a job kept it. `perf record --no-buildid-cache` makes no links.
