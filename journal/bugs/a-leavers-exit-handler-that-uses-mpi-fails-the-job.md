# A leaver whose exit handler uses MPI loses its output, panics and fails the job

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-exit-handler-that-uses-mpi-fails-the-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use
- Promise: E9
- Shows: an `atexit` handler writes the rank's count with MPI-IO on `MPI_COMM_SELF`, calls a barrier on it, and finalises. That works at a normal end. Expected the same in a leaver, and status 0. Got no file, then "std::process::exit called re-entrantly", `SIGABRT`, and status 134 for the job.
- Repeats: 3 of 3; the control (no leave) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/runtime.rs:219-223 and 258 (read). Handlers run only after the seal and `ENDED`, and elastic/mod.rs:160 has marked even the leaver's own `MPI_COMM_SELF` as broken. The fatal handler then calls Rust's `exit` inside `exit`, which panics.
- The tester's idea for a fix: keep local calls and `MPI_COMM_SELF` working until the handlers have run, or say in the old manual's `elastic.md` that they may call only `MPI_Finalize`. In `abort`, end with `_exit` if an exit is under way.
- Found by: the elastic tester (a model)

## The fix

A leaver's exit handlers run with MPI alive, and a communicator of one rank stays whole. One that needs a message ends there with a line on standard error, and the others run.
Our first version exited again at *every* barrier of a leaver's. The script passed, because its barrier came last; it has one before its write too. See [how a process ends](../how-a-process-ends.md).
