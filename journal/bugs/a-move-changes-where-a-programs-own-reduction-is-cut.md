# A move changes where a vector is cut for a program's own reduction, and so its result

- Status: fixed
- Test: `tests/bugs/mpi/calls/a-move-changes-where-a-programs-own-reduction-is-cut`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: a moved job ends with the bits of an undisturbed run. The old manual's `collectives.md`: a result depends "not on placement, moves, the vector's length", also for a program's own operations.
- Shows: an operation takes 3,002 `MPI_DOUBLE` as 1,501 pairs of a value and its owner. All pairs are right on stock MPICH and on one home node. After two of four ranks have moved to a cloud, 563 are wrong, and the job succeeds. Some longer vectors are wrong at home too. MPI lets a library cut between any two items, so the program relies on MPICH, whose allreduce gave its operation whole vectors at every length tried.
- Cause: a vector of 16 KiB or more is cut into slices at any item, and their number follows the placement (`item_bytes` in crates/library/mpi/src/op.rs, and crates/library/collective/src/reduce.rs). collective/segments.rs cuts too. Read.
- Repeats: 3 of 3 at 94d73697; the control (nobody moves) is right.

## The fix

- Cause: as the tester read.
- Fix: a vector is not sliced for the program's own operation. Long ones then cross on one leader, at a cost that was not measured.
