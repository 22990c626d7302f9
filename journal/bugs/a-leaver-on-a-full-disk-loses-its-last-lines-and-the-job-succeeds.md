# A C leaver on a full disk loses its buffered lines, and the leave and the job succeed

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leaver-on-a-full-disk-loses-its-last-lines-and-the-job-succeeds`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver's streams are flushed. After a leave that is done, no file is unwritten. A failed write ends the job with 1.
- Shows: The program checks each `fprintf` and its `fclose`, which a leaver never reaches. The leaver's file is empty, nothing is said, and both statuses are 0.
- Cause: mpi-abi/src/leaving/mod.rs checks the flushing of Python's and C++'s streams. It leaves C's and Fortran's to `exit`, which ignores errors (read). Both show it.
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: The leaver flushes C's streams itself, before and after its exit handlers, and reads `errno` once gfortran has closed its units. A disk's error gives status 1. `fflush(NULL)` was not used: it waits for a thread that reads standard input. `leave` still says done. Other Fortran run-times are not checked.
