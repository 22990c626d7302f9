# MPI_Abort from a signal handler hangs the job if the signal came inside malloc or free

- Status: fixed
- Test: `tests/bugs/mpi/calls/abort-from-a-signal-handler-hangs-in-malloc`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: I13
- Shows: a handler calls `MPI_Abort(7)`, for the `SIGABRT` of a double free, or for a watchdog's `SIGALRM` while the rank allocates. Expected the job to end with 7, as it did under stock MPICH in both cases. The rank sleeps for ever, no abort is reported, and the other ranks keep their nodes.
- Repeats: 3 of 3 runs (the double free 3 of 3 jobs, the timer 5 of 12); the control (the timer fires in `pause`) is right 3 of 3.
- The tester's cause: crates/library/mpi-abi/src/environment.rs:63 and crates/library/mpi/src/runtime.rs:245, 250, 263 (read). The abort formats its message on the heap before it tells the agent, and the interrupted thread holds the arena's lock.
- The tester's idea for a fix: tell the agent first, with no allocation and no lock (as `report_abort` does), and have it end the rank after a grace. That also mends abort-hangs-while-a-thread-reads-a-stream.
- Found by: the mpi tester (a model)

## The fix

An abort first sets a timer of 5 s. If that rings, its handler tells the agent and exits, with no lock and no heap. The flush still comes before the telling, since the agent kills the job. See [how a process ends](../how-a-process-ends.md).
