# A cache that Fortran keeps on the world outlives a join, so sums leave the joiners out

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-fortran-cache-on-the-world-survives-a-join-and-sums-leave-joiners-out`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use
- Promise: E7, E10 (the old manual's `elastic.md`: an attribute with a delete function and no copy function is deleted when the world changes)
- Shows: a Fortran library keeps a private duplicate of the world under a key with `MPI_COMM_NULL_COPY_FN` and a delete function. Expected the join to delete it, and a sum of ones of 3. Got 2 on the old ranks, with no error, and the joiner hangs in its own new duplicate. After a leave the next sum aborts the job.
- Repeats: 3 of 3; the control (the same program in C) is right 3 of 3.
- The tester's cause: crates/library/mpi-abi/src/attribute.rs:85 (read). `is_cache` tests for a null pointer, which is C's `MPI_COMM_NULL_COPY_FN`. Fortran's is a real subroutine of libmpifort.
- The tester's idea for a fix: compare with the addresses of Fortran's null functions (`mpi_comm_null_copy_fn_`, `mpi_null_copy_fn_` and those of `mpi_f08`), for the delete function too; or call the copy function and take a false flag for "none".
- Found by: the elastic tester (a model)

## The fix

The tester's cause was right. `is_cache` asks the loader for each function's name, and takes Fortran's null functions (of `mpif.h`, `mpi` and `mpi_f08`) for null.
That is done only when the world changes. Calling the copy function to see its flag was rejected, as it may have side effects.
