# On NFS, a home rank reads a cloud rank's old record, and its own write puts that back

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-home-ranks-write-undoes-a-cloud-ranks-synced-record`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second. Calls reach home once and in order through relay deaths, cuts and agent restarts; `fsync` means home's disk. A moved job ends with the bits of an undisturbed run.
- Shows: two ranks of one node keep separate records in one open file. After one bursts, its synced updates are lost: `A3,B0` for `A3,B3`. Status 0.
- The tester's cause: the home node keeps its stale page, and Linux widens the write to it. crates/state/files/src/home/nfs.rs guards only the console against this, and crates/library/mpi/src/file/descriptor.rs:162 only MPI-IO.
- The tester's remedy: the keeper drops the pages of a file that a mount has changed, before a home rank's next call on it.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: a home rank used its NFS client's cache as if no other kernel had the job's files
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md)
