# A leaver's clean-up fails the job if the program has an error handler of its own

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-clean-up-aborts-a-job-that-checks-its-errors`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver exits with 0. A part of its clean-up that needs a message ends at that call, and the other parts still run.
- Shows: A delete function on `MPI_COMM_SELF` calls `MPI_Allreduce`. The program's handler gets the error and aborts, and the job gives 7. With the default handler it gives 0.
- Cause: Only `ending::fail`, behind the fatal handler, cuts a part short. `end_if_bystander` covers every handler, but only in other threads (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: In the clean-up's thread a handler that calls `MPI_Abort` for an error of leaving ends only that part. `MPI_ERRORS_RETURN` still returns it: files have that by default, and the code after a failed close may save more. So code that checks the result and aborts still ends the job.
