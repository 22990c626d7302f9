# A leaver's result is lost if the program's error handler only logs

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-result-is-lost-if-its-error-handler-only-logs`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model), in an unreleased fix
- Promise: A leaver runs its clean-up, writes its files out and exits with 0.
- Shows: The exit handler ends at its reduction, the leaver's file is never written, and the job gives 0.
- Cause: An error of leaving went to the fatal handler in place of the program's, on the wrong guess that every such handler aborts.
- Fix: The program's handler runs. If it calls `MPI_Abort`, only that part of the clean-up ends. One that calls `exit` gives the leaver its status, as at 953f10fe.
