# Rounding directions in reductions

Two things must hold. If all ranks round upwards, a sum is an upper bound, as on MPICH. And its bits never depend on placement, even if the ranks' directions differ.
Only the last option was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| The combining thread's direction | Placement decides who combines |
| Agree before the first combination | A rank cannot know that others are not in the standard mode, so every floating-point reduction would pay a second crossing |
| Agree only among ranks with another direction | They would wait for ever for one that rounds to nearest, and has gone on |
| Reduce to nearest with a flag, and again if all flags agree | The leaves of `MPI_Reduce` and the early ranks of a scan never learn the outcome |
| A byte after every block of the vector | Two more copies of every long vector, for everyone |
| **A direction for each value of the fixed tree** | Chosen |

A value's direction is the one that all its ranks gave, or else to nearest. Whoever holds a value has heard, directly or not, from all its ranks, so no message is added.
A message of values ends in one byte for each, and leaves them out if all are to nearest. Operands are always received into scratch, which has room for those bytes, and
the message's length tells whether they came. Floating types have at least two bytes, so counts that do not match cannot pass for directions.

The direction is read when the call or the persistent request starts, because the library's thread may plan it later.

Flush-to-zero does not travel. Compilers switch it on unasked, so such programs would pay the copy in every reduction, for a sum that is further from the true one.
