# One reduction tree, whatever the route

## Problem

A move must not change a floating-point result. An earlier trial saw stock MPICH give three different
sums of the same six numbers under three node layouts, because it reduces inside each node first. But
reducing near the data is also what keeps a collective to one wide-area crossing with few bytes.

## Options

These were reasoned about, not built.

| Option | Why not |
|---|---|
| Send every rank's value to one place and add in order | Right, but a link carries a value for each rank, and the result has to cross back |
| Exact summation in a wide accumulator | Covers sums of doubles only: no products, no `MPI_MAXLOC` ties with NaN, no operations of the program's |
| A fixed tree, followed message by message | Crosses the wide area at every level at which two halves lie apart |

## Decision

The tree fixes *which values are combined*, and placement fixes only *who* combines them. A leader passes
on the values of the largest complete subtrees that its group holds. That one rule serves allreduce,
reduce, reduce-scatter, slices of long vectors and recursive doubling, so all give the same bits, and no
switch between algorithms can change an answer.

A scan needed a choice. Folding the subtrees before a rank from the right would make the last rank's scan
equal the allreduce, but then each group needs every one of those subtrees' values from above. Folding
from the left lets one prefix stand for all of them, so we took that.

The price is paid where ranks alternate between domains: no subtree is whole, and each rank's value
crosses. Integer operations and barriers are exact in any order and skip the tree. A floating-point
maximum is not, since NaN and signed zeros make it depend on the order.

The tests reduce with a function that is neither commutative nor associative, over random placements,
and compare with the tree written a second way. They also follow every chain of messages and count its
crossings.

A fixed order was not quite enough. Placement also decides which *process* adds two values, and programs
set flush-to-zero or a rounding mode each for itself. So the predefined kernels switch to the standard mode
while they run. We found this by reading, not from a failure; a test now gives ranks opposite modes.
