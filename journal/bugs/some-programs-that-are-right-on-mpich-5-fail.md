# Three programs that are right on MPICH 5.0.2 fail here

- Status: fixed
- Test: `tests/bugs/mpi/calls/some-programs-that-are-right-on-mpich-5-fail`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: unusual cases. The script gets MPICH 5 with `micromamba`, or takes its folder from `MPICH5`.
- Promise: I1, L9; the old manual's `mpi-support.md`: "Build with any MPICH 4 or 5 `mpicc`"
- Shows: `MPI_Cart_sub` with no dimension kept gives `MPI_COMM_NULL` on all ranks but 0; MPICH 5 gives each a grid of its own. `MPIX_BFLOAT16` is an "invalid datatype". A program built with `mpicc_abi` is started, and aborts with "Invalid communicator: handle 0x101", with no word of the ABI.
- Repeats: 4 of 4 runs; the control 0 of 3
- The tester's cause: crates/library/mpi/src/construct.rs, `cartesian_slice`, copies MPICH 4.0.2. datatype/src/predefined.rs lacks handle 0x4c00024c. The preloaded library takes the calls meant for `libmpi_abi.so.1`, whose handles differ (all read).
- The tester's idea for a fix: give each rank its own grid, add the type, and have `run` refuse `libmpi_abi` by name as it does Open MPI.
- Found by: the clients tester (a model)

## The fix

- Causes: as the tester read.
- Fix: `MPI_Cart_sub` gives each rank its grid of no dimensions. `MPIX_BFLOAT16` is a floating type, computed in software. `run` refuses a program that links `libmpi_abi`, and the error for one of that ABI's handles names it, for a library that does.
- Cost: MPICH 4.0.2's test `topo/cartsuball` demands `MPI_COMM_NULL`, and is an expected failure. Later MPICH has dropped that demand. The two releases share a soname, so the library cannot follow the one that a program was built with.
- Tests: `semantics.c`, and `bfloat16_is_the_upper_half_of_a_float`.
