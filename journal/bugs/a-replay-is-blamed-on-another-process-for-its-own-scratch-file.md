# A replay's own scratch file is blamed on another process

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-is-blamed-on-another-process-for-its-own-scratch-file`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that loses a node rolls back once and goes on. Only another process's change stops a replay (the old manual's `undo.md`).
- Shows: in each step each rank opens a scratch file of a fixed name, removes the name and writes the file. After one loss `run` says that the results "cannot be trusted", since "another process has made or changed" that file, and rolls back again, up to five times in all. No other process is involved. Each of these jobs ended with status 0.
- Cause: the write leaves a mark for the name. `taken_unfinished` in crates/state/undo/src/inputs/replay.rs then compares the ledgers, which were read earlier, with a fresh look at the name. The job's own removal falls between the two, and a busy job does that in both of the looks that `departure` makes (read).
- Repeats: 7 of 8 at 3d6976fb, also with a cloud rank, and the control is right. The run that was right had ten steps a second. All six runs of a build from before f2d81ac7 were right.
- Fix: a mark holds its file's number and handle, and counts only if the ledgers show that the job has left that very file under the name. The first run with that alone was still wrong, so [a second cause](a-replay-that-makes-and-removes-one-name-in-each-step-is-rolled-back-again.md) was ended too.
