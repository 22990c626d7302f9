# An agent's restart while a spawn's children start ends a job that has no snapshot

- Status: fixed
- Test: `tests/bugs/mpi/spawn/an-agents-restart-while-children-start-ends-the-job`
- Rank: 2 (model-labelled)
- Group: restart
- Found by: a tester (a model)
- Kind: crash
- Trigger: ordinary fault
- Promise: An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101. Once any fault ends, the job goes on and can be resized.
- Shows: a default job at home loses no rank, yet aborts with 42, "Spawn failed: its agent restarted". The spawn should wait, as it does if the restart comes just before.
- The tester's cause: crates/control/membership/src/participant.rs:245 refuses, and event.rs:350 hands every refusal to the parent (read). Only jobs with a snapshot are spared, by a rollback.
- The tester's remedy: leave a spawn unanswered after a passing fault, so that it is tried again.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The new agent refused because it could not tell a child that never began from one that was lost. It now can, and starts the first kind, for a join too.
A keeper's socket is bound before its process starts, and stays until the log is done with it. So in a state directory that has lasted, with no reboot, no socket means no start.
An agent can also die between binding the socket and giving the keeper its orders. An empty file stands beside the socket for that time, and the keeper removes it just before the launch.

The tester's remedy was not taken: a second try would kill the children on other nodes, and repeat what they had done before `MPI_Init`.
After a reboot, or with an emptied `--state`, a spawn with a missing child is still refused if the job has no snapshot.
