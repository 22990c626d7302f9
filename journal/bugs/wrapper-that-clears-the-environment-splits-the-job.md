# Behind `env -i` each rank is a job of its own, and `run` exits with 0

- Status: fixed
- Test: `tests/bugs/mpi/calls/wrapper-that-clears-the-environment-splits-the-job`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a wrapper that clears the environment; the manual says that stock mpiexec does the same)
- Promise: O1, I12 (X12 excuses it)
- Shows: `run -n 4 env -i PROGRAM` should sum 4 or fail. Got "sum 1" four times, no warning and status 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/interpose/src/exec.rs:67 adds the library again only to an environment that still has the ticket (read).
- The tester's idea for a fix: before `MPI_Init`, add the ticket, the library and `PMI_FD` from the caller's own environment too.
- Found by: the known tester (a model)

## The fix

The library remembers the ticket that its process began with. Until `MPI_Init` it adds the ticket again to an environment that has lost both that and `LD_PRELOAD`. Dropping the ticket alone still makes a job of one rank, as the manual says.
