# The signals that run passes on reach a rank's commands only until the rank has moved

- Status: fixed
- Test: `tests/bugs/migration/processes/signals-miss-the-commands-of-a-moved-rank`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (a rank runs a solver with `system`, and the user or the batch system sends SIGUSR1, SIGTERM or SIGINT to `run`; one move at any earlier time)
- Promise: V2, V1
- Shows: the command should get SIGUSR1, save its state and end, as it does without the move. After the move it never gets it, saves nothing, and the job runs on.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/daemons/agent/src/job.rs:287 signals the process group of a rank that has not moved, and only the warden of one that has. That passes the signal to the rank alone (crates/library/checkpoint/restorer/namespaces.rs, `be_warden`) (read).
- The tester's idea for a fix: give the rank a process group of its own in its namespace, and have the warden signal that. `getpgrp`, which gives 0 after a move, would then be right too. A rank that was rolled back has the same fault.
- Found by: the moves tester (a model)

A restored rank now leads a process group, as one that was started does, and its warden signals that group. `getpgrp` so gives what it gave before the move.
