# An access to two attached regions of a dynamic window is called out of range if they happen to touch

- Status: fixed
- Test: `tests/bugs/mpi/calls/put-across-adjacent-attached-regions-ends-the-job`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case
- Promise: I1
- Shows: the rows of an array are attached one by one, and one `MPI_Put` names rows 0 and 1 as two blocks, each wholly inside its region. Expected the data to arrive, as under stock MPICH. The fence fails with `MPI_ERR_RMA_RANGE` and the job ends with 55.
- Repeats: 3 of 3; the control (rows 0 and 2) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/window/target.rs:188 (read). `locate` wants each run inside one region, but datatype/src/layout.rs has merged the adjacent blocks into one run.
- The tester's idea for a fix: split a run at the ends of regions.
- Found by: the mpi tester (a model)

## The fix

A run is split at the ends of regions.
