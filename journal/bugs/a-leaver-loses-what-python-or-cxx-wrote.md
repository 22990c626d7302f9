# A Python or C++ leaver loses all that it has written and not flushed, and everything reports success

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leaver-loses-what-python-or-cxx-wrote`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use
- Promise: E9 ("its `atexit` handlers run and its files are flushed"); the old manual's `elastic.md` lists CPython as supported
- Shows: each rank writes a line a step to `with open(...)` and with `print`, and `leave` removes rank 2 after 20 steps. Expected its lines. Got an empty file, none of its output, and no Python `atexit` handler; `leave` and `run` give 0. mpi4py's wheel does the same as the script's ctypes. A `std::ofstream` in `main` is left empty too (the script prints that, but does not judge it).
- Repeats: 3 of 3; the control (no leave) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/runtime.rs:223 (read). The leaver calls C's `exit` inside the barrier. That flushes only C's and Fortran's streams. Python's buffers, its `atexit` list and C++ objects on the stack are never seen.
- The tester's idea for a fix: where call_site/python.rs has found an interpreter, take its lock and end through it (`Py_Exit`, or run `atexit._run_exitfuncs` and flush every open `io` object). For C++ unwind the stack or say plainly in the old manual's `elastic.md` that only C and Fortran streams are flushed. Delete callbacks on `MPI_COMM_SELF`, which libraries use to close their files, do not run in a leaver either.
- Found by: the elastic tester (a model)

## The fix

Before it exits, a leaver runs Python's `atexit` list and closes every `io` object that is open for writing. It also finds libstdc++'s open file streams in its memory, and flushes them. If that fails it exits with 1.
The script judges the C++ files too, one of them on the heap and moved. See [how a process ends](../how-a-process-ends.md).
