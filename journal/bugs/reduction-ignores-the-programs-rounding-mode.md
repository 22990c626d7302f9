# MPI_SUM ignores the rounding mode that all ranks have set, so an upper bound comes out too low

- Status: open
- Test: `tests/bugs/messages/reduction-ignores-the-programs-rounding-mode`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (interval arithmetic, or a test of sensitivity to rounding)
- Promise: I1 (X14 and X5 excuse it; the MPI standard does not say)
- Shows: all ranks round upwards and sum 1 and 1e-30. Expected more than 1, as from stock MPICH (one run) and from the program's own operation. Got 1.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/datatype/src/arithmetic.rs:16 switches to the standard mode for every predefined operation, so that placement cannot change the bits (read).
- The tester's idea for a fix: use the mode of one fixed rank of the call, or warn once when a rank's mode is not the standard one.
- Found by: the known tester (a model)

## Why it is open

Using the combining rank's mode would make the bits depend on placement whenever modes differ, which `tests/collectives/programs/bits.c` forbids. The ranks must learn whether they share a mode before the first combination, and
that needs a round trip or a flag in each operand. Not tried.
