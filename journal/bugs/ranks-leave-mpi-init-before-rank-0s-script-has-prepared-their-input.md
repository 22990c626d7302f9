# Ranks leave `MPI_Init` before rank 0's script has prepared their input, and compute with the old one

- Status: fixed
- Test: `tests/bugs/mpi/calls/ranks-leave-mpi-init-before-rank-0s-script-has-prepared-their-input`
- Rank: 1 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A running job spans firewalled clusters, and grows and shrinks across them, with no restart or code change.
- Shows: The script is `if rank 0, prepare the input; exec model`. Three of four ranks read the last segment's input, with status 0. Under stock MPICH, whose `MPI_Init` waits for all ranks, none does. The standard allows either, and no page names the difference.
- The tester's cause: library/mpi/src/lifecycle.rs:39 returns once the rank's own agent has answered.
- The tester's remedy: Let a founder's `MPI_Init` return only when all have called it, and count that as a message for served files.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The first ranks meet in a barrier on a hidden communicator, which also orders their served files. It costs a start one crossing of the link.
