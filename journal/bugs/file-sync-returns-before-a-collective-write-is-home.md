# `MPI_File_sync` returns at once on a rank whose collective write another rank made, and the data is then lost

- Status: fixed
- Test: `tests/bugs/files/served/file-sync-returns-before-a-collective-write-is-home`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (a cloud node is lost; the false success itself takes plain use)
- Promise: I1, F4 (MPI: the call puts all of the caller's earlier writes on the storage device)
- Shows: two ranks in one cloud call `MPI_File_write_at_all` and `MPI_File_sync`. Rank 1's sync returns in 0.000 s, and it records with `fsync` that its half is safe. Rank 0's node is then lost, in a job with no snapshots. Expected: rank 1's 6 MiB are in the file. Got: the record is at home, and none or few of the bytes. With `MPI_File_write_at` they are all there.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/file/mod.rs:192 (read). For a served file `sync` is only `flush`, which does nothing unless this rank's own descriptor has written (descriptor.rs, `written`). The write was made by rank 0, under a lease, so it had not even left that node.
- The tester's idea for a fix: let the ranks `agree` after their flushes, as `close` does (mod.rs:126). That also gives an aggregator's failed sync to the ranks whose data it was. On other storage each rank syncs only its own node's cache, which is the same gap for a parallel file system.
- Found by: the leads tester (a model)

## The fix

The tester's cause was right. If a collective write has gone through an exchange since the last sync, `MPI_File_sync` ends with an agreement on every rank's outcome. All ranks know
whether one has. Agreeing always was not chosen: it costs a crossing, and stock MPICH lets a program sync on some ranks only after independent writes. Cost: one allreduce for such a sync.
