# MPI_Abort does not end an elastic job if the agent is restarted before it has read the abort

- Status: fixed
- Test: `tests/bugs/mpi/calls/an-abort-is-forgotten-if-its-agent-is-restarted-before-it-reads`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: `MPI_Abort` fails an elastic job as it does a fixed-size one (the old manual's `epochs.md`, How a job ends), and ranks carry on through their agent's restart.
- The tester's cause: crates/library/endpoint/src/abort.rs, `tell_agent` (read). The abort counts as told once it is written to the socket. An agent that hangs, or is killed just then, never reads it. The next agent finds only exit status 7, which an elastic job outlives.
- The tester's idea for a fix: wait for the agent's answer before the exit, or give the abort to the keeper.
This is `mpi-abort-does-not-end-an-elastic-job-while-its-agent-restarts` by another road: the agent hangs for a second, and is then restarted. The other ranks go on
to the program's own end, and only then does `run` exit with 7. In the control the agent wakes, and the job ends at once. The last release has it too.

## The fix

- Cause: as the tester read.
- Fix: as its very last act, an aborting process says it twice more, and waits each time until the socket's queue is empty and the agent is still there. The second reading shows that the first has gone to the keeper.
  Otherwise it tells the next agent. The wait needs no lock, heap or other thread, so an abort from a signal handler can make it.
- Not taken: waiting before the exit handlers. They flush Fortran's units, and race with the kill that the abort sets off. Nor an answer from the agent, which only the library's thread could read.
- Cost: about 10 ms at an abort, and up to a minute beside an agent that hangs.
