# What a leaver's delete functions on `MPI_COMM_SELF` write to a C++ stream is silently lost

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leaver-flushes-its-streams-before-its-delete-functions-write`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A leaver exits 0 inside the barrier, with exit handlers run and streams flushed.
- Shows: The leaver's log has its steps but not its total; `leave` and `run` give 0.
- The tester's cause: mpi-abi/src/leaving/mod.rs:33 flushes C++'s streams and closes Python's files before line 37 runs the delete functions. C's exit handlers come after the flush too (read).
- The tester's remedy: Flush last, after all of the program's own clean-up.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: streams are flushed after the delete functions, and C++'s again after the exit handlers.
