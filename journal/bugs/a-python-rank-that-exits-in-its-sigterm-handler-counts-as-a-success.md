# A Python rank that exits in its handler for a stray `SIGTERM` counts as a success

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-python-rank-that-exits-in-its-sigterm-handler-counts-as-a-success`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Promise: A rank that ends in the handler of a `SIGTERM` that `run` has not had counts as 143, even after an exit with 0.
- Shows: An ensemble member's handler calls `sys.exit(0)`, and mpi4py finalises. Its file has 1 of 40 lines, nothing is said, and the job gives 0.
- Cause: interpose/src/restarts.rs watches only the C handler. Python's sets a flag and returns, and the program's handler runs afterwards (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: In a process whose Python interpreter runs at `MPI_Init`, the handler never counts as left. The cost: a Python rank that outlives a stray `SIGTERM` and finishes its work gives 143 too, as any rank does whose keeper had the signal.
