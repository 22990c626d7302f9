# A partitioned request for MPI_PROC_NULL puts the pairing with rank 0 out of step, and the exchange hangs

- Status: fixed
- Test: `tests/bugs/mpi/calls/partitioned-halo-with-proc-null-hangs`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use
- Promise: I1
- Shows: a halo exchange on a line that is not periodic, with `MPI_Psend_init` and `MPI_Precv_init` and one tag. Expected each rank to get its neighbours' values. With 2 ranks both wait in `MPI_Waitall` for ever. (Stock MPICH 4.0.2 crashes on a partitioned `MPI_PROC_NULL`, so it is no control; the library has a branch for it.)
- Repeats: 3 of 3; the control (no requests for `MPI_PROC_NULL`) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/partitioned.rs:66-67 (read). `member(PROC_NULL)` fails and `unwrap_or_default()` makes it member 0, so the request counts in the order of those for member 0 with that tag. The next real request for member 0 gets order 2 and its partner has order 1, so their contexts differ. With several real requests for member 0, they would pair off by one.
- The tester's idea for a fix: do not count a request for `MPI_PROC_NULL`.
- Found by: the mpi tester (a model)

## The fix

Requests for `MPI_PROC_NULL` count apart from every member's.
