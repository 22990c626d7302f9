# A C++ exception thrown from an error handler kills the rank with a Rust panic

- Status: fixed
- Test: `tests/bugs/mpi/calls/error-handler-that-throws-aborts-the-rank`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case
- Promise: I1 (and B1, no change to the code). The standard is silent on exceptions; the idiom is a common one and works under stock MPICH.
- Shows: a handler throws, and the program catches the exception around `MPI_File_open` of a missing restart file. Expected "starting afresh", as under stock MPICH. Each rank prints "thread caused non-unwinding panic" with a backtrace, and dies of `SIGABRT`. A communicator's handler does the same.
- Repeats: 3 of 3; the control (the handler returns) is right 3 of 3.
- The tester's cause: crates/library/mpi-abi/src/handler.rs:21, 47 and table.rs:41, 60, 62 (read). The handler's type and the exported calls are `extern "C"`, which may not unwind.
- The tester's idea for a fix: make them `extern "C-unwind"`. `handler::raise` already runs outside `catch_unwind` and with no lock held. `MPI_*_call_errhandler` and `returned::report_at` (K19) need care too.
- Found by: the mpi tester (a model)

## The fix

The exported calls and the handlers' types are `C-unwind`. `MPI_Finalize` and the `call_errhandler` calls ran handlers inside `catch_unwind`, and run them outside it like the rest.
