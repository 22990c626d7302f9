# MPI_Abort does not end an elastic job if the agent is restarted before it has read the abort

- Status: open
- Test: `tests/bugs/messages/an-abort-is-forgotten-if-its-agent-is-restarted-before-it-reads`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: `MPI_Abort` fails an elastic job as it does a fixed-size one (docs/epochs.md, How a job ends), and ranks carry on through their agent's restart.
- The tester's cause: crates/library/endpoint/src/abort.rs, `tell_agent` (read). The abort counts as told once it is written to the socket. An agent that hangs, or is killed just then, never reads it. The next agent finds only exit status 7, which an elastic job outlives.
- The tester's idea for a fix: wait for the agent's answer before the exit, or give the abort to the keeper.
This is `mpi-abort-does-not-end-an-elastic-job-while-its-agent-restarts` by another road: the agent hangs for a second, and is then restarted. The other ranks go on
to the program's own end, and only then does `run` exit with 7. In the control the agent wakes, and the job ends at once. The last release has it too.
