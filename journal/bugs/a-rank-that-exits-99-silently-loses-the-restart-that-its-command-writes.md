# A rank that exits with 99 after `MPI_Finalize` silently loses the restart file that its command still writes

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-rank-that-exits-99-silently-loses-the-restart-that-its-command-writes`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Promise: A job closes when each rank's processes are gone and its writes are home, whatever its status. If some may be missing, `run` says so and gives 1 in place of the program's status.
- Shows: The command is killed after 2 s, and the restart has half its lines. Nothing says so, and the job gives the program's 99. After an exit with 0 the file is whole. The manual allows the 2 s after a failure, but not the silence.
- Cause: `Commands::after` in keeper/src/process/commands.rs lets commands matter only after an exit with 0, so their killing is neither said nor counted as lost work (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: After `MPI_Finalize`, a rank's commands get the same time whatever its status. If they are killed, that is said, and the node is logged as incomplete.
- Cost: a monitor now holds an exit with 99 up for 10 minutes, as it does one with 0. Nothing tells it from this script's writer. After 20 s `run` names it and `--kill-leftovers`, which ends the wait and keeps the 99.
