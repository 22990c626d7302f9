# A joiner's start script crawls beside a rank that gets messages

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-joiners-start-script-crawls-beside-a-rank-that-gets-messages`
- Rank: 3 (model-labelled)
- Kind: a join is refused with no fault
- Takes: plain use as root. The start script runs a few commands, and the joiner lands on a cloud node whose ranks get messages from another node. As an ordinary user (site.sh), with the system's commands, the join was done in 10 s, against 3 s.
- Promise: B9, a resize takes seconds; E17.
- Shows: `refused: its deadline of 30.0 s passed: in east, new ranks have not reached their first MPI_Barrier`. Each command, such as `date`, takes about 6 s in place of 0.2 s. On the cloud's empty node the join takes 3 s.
- Repeats: 2 of 2. The control passed 1 of 1.
- Cause: a message puts home's answers in doubt for a rank at its next MPI call, and for any other process at once. The agent told the mount of a rank's session only at `MPI_Init`.
  So a start script was such another process, and each of its neighbour's messages cost it a round trip.
- Fix: the agent names the session as soon as the rank's process starts. It begins with all that the node has heard by then, and can get no message before `MPI_Init`.
- Cost: none. A rank's `system.causeway.waits` now counts from its start.
- Regression: no, the last landed code fails too.
- Found by: the core tester (a model)
