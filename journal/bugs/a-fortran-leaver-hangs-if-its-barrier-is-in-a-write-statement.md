# A Fortran leaver hangs if its barrier is inside a `write` statement

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-fortran-leaver-hangs-if-its-barrier-is-in-a-write-statement`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A leaver exits with 0 inside the barrier, with its streams flushed.
- Shows: An output list calls a function that holds the barrier. The leave and the job never end, and the file is empty.
- Cause: `flush_fortran` waits for the lock of a unit that its own thread holds (read).
- Repeats: 3 of 3 in a build with afb50396; the control is right. A build from before that series is right, as is 953f10fe.
- Fix: gfortran's destructor closes the units, as it did before, and takes no lock. `errno` is cleared before it and read after it.
