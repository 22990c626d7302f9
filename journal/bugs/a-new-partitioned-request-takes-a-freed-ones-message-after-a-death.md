# After a death, a new partitioned request takes the message of a freed one, and every later step gets stale data

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-new-partitioned-request-takes-a-freed-ones-message-after-a-death`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A fault never gives a wrong answer. In MPI, partitioned requests match once, in the order of their making, so a receive hears only its own partner.
- The tester's cause: `Stream::choose` in crates/library/mpi/src/partitioned/pairing.rs (bfc58d5f, after 7e6fa3ce) gives a request that was made after a shrink the oldest waiting message of that sender and tag, whichever request it was for. The old manual's `elastic.md` says so. After a death that is a guess: the program may have given that step up.
- The tester's idea for a fix: Take over an old request's message only if that request's `MPI_Start` was refused, which shows that the program meant to receive it. Otherwise name the message and skip it, or fail the receive.
Rank 1 receives from rank 2 and then from rank 0 in each step. Rank 2 dies, so rank 1 gives the step up and goes to the barrier. In the new world both survivors free their requests and make new ones.
From then on each receive succeeds with the data of the step before, 19 times of 19. The status is 0, and the only trace is a line at `MPI_Finalize` about the last message.
A plain `MPI_Recv` would take the old message too, but new partitioned requests do not in any other MPI.
It showed in 2 of 2 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release give each step its own data.

## The fix

The cause was as read. A receive request that is made after a death passes over the messages of earlier worlds, unless the program has tried to start the old request and been refused. Those messages are named at `MPI_Finalize`. After a leave, which comes between steps, it takes them as before.

A program that gives a step up, and makes its request anew only when the next start fails, still gets the old message, as `MPI_Recv` would. Its calls are those of one that receives a step late.
