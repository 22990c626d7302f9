# A cloud rank reads an old file after a flag in its window has announced the new one

- Status: fixed
- Test: `tests/bugs/files/served/a-cloud-rank-reads-an-old-file-after-a-flag-in-its-window`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: The old manual's `files.md`: "If a change to a file came before a message, whoever gets the message sees the change". The old manual's `collectives.md`: windows have the unified memory model, and "accesses are messages".
- Shows: a home rank replaces a file, and then sets a flag with `MPI_Put` and `MPI_Win_flush`. A cloud rank loops on `while (*flag != round) { MPI_Win_sync(window); work(); }` and then opens the file. It reads the old contents in 3 to 5 rounds of 10, and the job succeeds.
- Cause: a rank's horizon moves only as it returns from a library call (`before_release` in crates/library/endpoint/src/runtime.rs, and `acquire` in crates/library/fence/src/horizons.rs). But the library's thread applies a put while the program computes, so the program learns of it with no call. Read; the control agrees. The window's service could share the horizon before it changes memory.
- Repeats: 3 of 3 at 94d73697; the control (one more MPI call before the read) is right.
- Fix: a window's service shares the node's horizon before it carries out a request. Each such request from another node then costs the node's next file call a round trip, as a message does.
