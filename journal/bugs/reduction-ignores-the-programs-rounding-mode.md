# MPI_SUM ignores the rounding mode that all ranks have set, so an upper bound comes out too low

- Status: fixed
- Test: `tests/bugs/mpi/calls/reduction-ignores-the-programs-rounding-mode`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (interval arithmetic, or a test of sensitivity to rounding)
- Promise: I1 (X14 and X5 excuse it; the MPI standard does not say)
- Shows: all ranks round upwards and sum 1 and 1e-30. Expected more than 1, as from stock MPICH (one run) and from the program's own operation. Got 1.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/datatype/src/arithmetic.rs:16 switches to the standard mode for every predefined operation, so that placement cannot change the bits (read).
- The tester's idea for a fix: use the mode of one fixed rank of the call, or warn once when a rank's mode is not the standard one.
- Found by: the known tester (a model)

## The fix

- Cause: as the tester read.
- Fix: each value of the fixed tree has a direction, which is the one that all its ranks gave, or else to nearest. [The design](../rounding-directions.md) has the options.
  The same mistake was in `MPI_Reduce_local`, accumulates and the formats that are computed in software.
- Cost: a rank that does not round to nearest copies each operand that it sends. No message is added, and others send the same bytes as before.
- Tests: `collectives::reductions_round_in_the_direction_that_their_ranks_share`. The plans' unit tests draw directions for runs of ranks.
