# A correct program that finalises its session in an exit handler is killed as "exited without calling MPI_Finalize"

- Status: fixed
- Test: `tests/bugs/mpi/calls/session-closed-by-exit-handler-fails-the-job`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case
- Promise: I1
- Shows: `atexit(tidy)` comes before `MPI_Session_init`, and `tidy` calls `MPI_Session_finalize` (a global `unique_ptr` that owns a session has the same order). Expected "sum 2" and status 0, as under stock MPICH. The first rank to exit fails the job with status 1, and rank 0 is killed before it writes its result.
- Repeats: 3 of 3; the control (the handler registered after `MPI_Session_init`) is right 3 of 3.
- The tester's cause: crates/library/mpi-abi/src/session.rs:51 and crates/library/mpi/src/lifecycle.rs:61 (read). A process that used a session finishes only in the library's exit handler. That runs before the program's, finds the session open and does nothing, and `close_session` (:140) never finishes.
- The tester's idea for a fix: let `at_exit` note that the process is exiting, and have the last `close_session` then finish. `finalise` (:53) needs care too: once any session was used, even one closed long ago, `MPI_Finalize` does not finish. `MPI_Finalize` and then `_exit(0)` failed the job in the same way (1 of 1; fine without the session, and under stock MPICH).
- Found by: the mpi tester (a model)

## The fix

The library finishes in a destructor of its own, which the loader runs after all exit handlers, whenever they were registered. See [how a process ends](../how-a-process-ends.md).
