# After `MPI_Abort` an exit handler is killed at once, though it is promised 5 s

- Status: fixed
- Test: `tests/bugs/mpi/calls/an-aborting-ranks-exit-handler-is-killed-at-once`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: The old manual's `mpi-support.md`, `MPI_Abort`: "exit handlers get 5 s"
- Shows: A handler that needs 2 s saves nothing, and nothing says that it was cut short. Stock MPICH saves nothing either.
- The tester's cause: endpoint/src/abort.rs:101 tells the agent before the handlers run, and the end of the job kills this rank with the rest (read).
- The tester's remedy: Spare the aborting rank for its grace, or say that handlers race with the end.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: The agent spares a rank that has aborted for 5 s. The other ranks are killed at once, as before.
