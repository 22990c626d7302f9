# A window access far out of range wraps around, overwrites the window and succeeds

- Status: fixed
- Test: `tests/bugs/mpi/calls/window-access-far-out-of-range-wraps-into-it`
- Rank: 2 (model-labelled)
- Kind: false success
- Takes: an unusual case
- Promise: I5
- Shows: `MPI_Put` at displacement 2^61 + 1, into a window of four longs with a unit of 8. Expected `MPI_ERR_RMA_RANGE` and no change. The put and the fence return 0, and the target's element 1 is overwritten.
- Repeats: 3 of 3; the control (displacement 2^40 + 1) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/window/target.rs:147 (read): `displacement.wrapping_mul(unit)` drops the overflow. `locate` (:185) wraps its sums too.
- The tester's idea for a fix: checked arithmetic, with an overflow counted as outside the window.
- Found by: the mpi tester (a model)

## The fix

The target's arithmetic is checked, and an overflow is outside the window.
