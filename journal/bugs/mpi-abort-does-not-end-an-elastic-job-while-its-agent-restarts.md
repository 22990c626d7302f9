# MPI_Abort does not end an elastic job if the rank's agent is restarting

- Status: fixed
- Test: `tests/bugs/mpi/elastic/mpi-abort-does-not-end-an-elastic-job-while-its-agent-restarts`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: I13, E16
- Shows: rank 2 calls `MPI_Abort` during a one-second restart of its agent. Expected the job to end. Got a failure epoch: the other ranks go on computing and writing to the program's own end. (The status at that end is not zero.)
- Repeats: 3 of 3; the control (the abort comes two seconds after the restart) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/runtime.rs:247 and crates/library/endpoint/src/membership.rs:54 (read). `Stage::Aborted` is told only if there is a connection, and the process exits at once. The next agent finds only exit status 7, which an elastic job outlives (participant.rs:326, event.rs:403).
- The tester's idea for a fix: give the abort to the keeper, which outlives the agent, or wait some seconds for a connection before the exit. Fatal error handlers, such as that of a returned message, take the same path.
- Found by: the elastic tester (a model)

## The fix

An abort waits up to a minute until it has been written to a connection on which an agent has welcomed the rank. A connection that is merely open is not enough: the agent turns away a hello whose process has ended. See [how a process ends](../how-a-process-ends.md).
