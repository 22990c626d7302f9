# Freeing a receive from a leaver makes the next send fail, though it is delivered

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-freed-receive-from-a-leaver-fails-a-later-send-that-was-delivered`
- Rank: 2 (model-labelled)
- Group: late-errors
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Each point-to-point message is delivered exactly once, FIFO per pair, across relays and resizes.
- Shows: After `MPI_Cancel` and `MPI_Request_free`, a send to a survivor gives `MPI_ERR_PROC_ABORTED`. The program sends again, and the receiver gets two copies.
- The tester's cause: mpi/src/engine/table.rs:191 defers the freed receive's error, and returned.rs:45 lets it keep its class.
- The tester's remedy: Drop a freed receive's error, since no message is lost. Never let a late error keep a class that blames the present call.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: a freed receive that got no message has no error, and only classes 111 and 113 are ever the code of a later call.
