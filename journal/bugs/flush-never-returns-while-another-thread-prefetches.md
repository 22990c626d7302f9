# MPI_Win_flush never returns while another thread keeps a request open to the same target

- Status: fixed
- Test: `tests/bugs/mpi/calls/flush-never-returns-while-another-thread-prefetches`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case
- Promise: I1 (any thread level)
- Shows: a thread keeps two `MPI_Rget` calls open to a rank in a cloud, and the main thread makes 20 puts to that rank, each with a flush. Expected about 2 s, at 0.1 s a round trip. They had not ended after 40 s, and the prefetcher stops only after them.
- Repeats: 3 of 3; the control (the prefetcher reads another rank) is right 3 of 3. Stock MPICH passes on one machine; it was not tried over a slow link.
- The tester's cause: crates/library/mpi/src/window/synchronise.rs:116 (read). `settle` waits until the count of open requests for the target is zero, and that includes those made after the flush began. `MPI_Win_flush_local` and the `_all` forms wait the same way.
- The tester's idea for a fix: number a target's requests, and wait only for those up to the number at the call.
- Found by: the mpi tester (a model)

## The fix

Requests are numbered, and a synchronising call waits only for those that were made before it.
