# A replay that makes and removes one name in each step is rolled back again

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-that-makes-and-removes-one-name-in-each-step-is-rolled-back-again`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that loses a node rolls back once and goes on. Only another process's change stops a replay (the old manual's `undo.md`).
- Shows: in each step each rank writes a scratch file of a fixed name, reads it, closes it and removes it. After one loss `run` says that the results "cannot be trusted", since "another process has made or changed" that file, and rolls back again. No other process is involved. The job ends with status 0.
- Cause: not traced. No file is written after its removal, so this is not [the mark of a nameless write](a-replay-is-blamed-on-another-process-for-its-own-scratch-file.md). `disturbed` in crates/state/undo/src/inputs/own_names.rs also compares records with a later look, while the job goes on changing the name (read).
- Repeats: 4 of the 6 runs that ended in time at 3d6976fb, and the control is right. It also showed twice on a build from before f2d81ac7. All four runs at 953f10fe were right.
- Fix: a survey reads the ledgers, and then looks at the names. It took an empty file that the job had made in between for another process's flag, such as `STOP`, and so for a changed input. It now reads the ledgers again, and a flag must be
  a stranger to both readings. `disturbed` was a wrong guess.
