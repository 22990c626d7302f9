# A job whose main ends with pthread_exit after MPI_Finalize never ends, and its buffered output never appears

- Status: fixed
- Test: `tests/bugs/mpi/calls/job-never-ends-if-main-ends-with-pthread-exit`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (a common ending of programs with MPI and threads)
- Promise: I1
- Shows: the ranks join their threads, print a result, call `MPI_Finalize` and then `pthread_exit(NULL)`. Expected "ok" and status 0, as under stock MPICH. The processes stay for good, so `run` never returns, and the result stays in the buffer of `stdout`.
- Repeats: 3 of 3; the control (`return 0`) is right 3 of 3.
- The tester's cause: crates/library/endpoint/src/background.rs:56 and :41 (read). The library's thread never ends (the process aborts if it does), and crates/library/mpi/src/runtime.rs:226 leaves it running after the dismissal. So the C library never sees the last thread go, and never calls `exit`.
- The tester's idea for a fix: end that thread after `MPI_Finalize`. If it must stay so that the rank can still move, have it end once it is the only thread left. A process that used a session, and finishes in an exit handler, needs the same.
- Found by: the mpi tester (a model)

## The fix

`MPI_Finalize` ends the library's thread. A process that has used sessions finishes only at its exit, and so still may not end with `pthread_exit`. See [how a process ends](../how-a-process-ends.md).
