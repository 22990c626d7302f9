# A leaver's open `MPI_Issend` vanishes with no word when its receiver dies

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-synchronous-send-vanishes-when-its-receiver-dies`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A completed send that a dead rank may have missed comes back as 113, never from `MPI_Barrier`.
- Shows: No error or line names the message, and the status is 0. With `MPI_Isend` a survivor prints it.
- The tester's cause: mpi/src/ending.rs:38 gives the witnesses their lists before the seal. Only the seal (delivery/src/departure.rs:52) adds the unmatched synchronous sends.
- The tester's remedy: List every send without a receipt, open synchronous ones too, before testifying.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: the witnesses also get the open synchronous sends. One that has timed out is no longer named a second time at the seal, which simulator seed 31830 showed.
