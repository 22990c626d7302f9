# Windows and MPI-IO that leave a rank movable

## Problem

Stock MPICH's I/O layer takes `fcntl` locks for strided writes, atomic mode and the shared pointer, and its
windows map memory between ranks. A rank that holds either cannot move, and neither works between domains.

## Decisions

All of these were reasoned and then checked for correctness with MPICH's and mpi4py's tests. None was
chosen by timing.

**Windows are messages.** The library's thread serves each origin's requests in order, so accumulates are
ordered and atomic with no more machinery, and all state is in the heap.

**`MPI_Win_lock` waits for its grant.** Sending the lock along with the first access would save a round trip.
But two ranks that lock the same two targets in the same order could then each be granted one, and
deadlock at their first flush. `MPI_Win_lock_all` is lazy all the same, since asking 2,000 ranks for locks that
are mostly never used would cost more than it protects. Its requests pass waiting exclusive locks.

**No read-modify-write of a file.** Without locks it would lose others' bytes. A strided write is one
system call a run, and a collective one with many short runs first exchanges them so that each rank writes
long stripes. Reads do take gaps along, which is harmless.

**The shared pointer and atomic mode use a window on rank 0.** That reuses the lock service. It costs three
round trips for each use of the pointer, where an atomic addition would take one; the programs that we
know of use explicit offsets.

**A served file is synced at each access.** Files that are served from home are consistent only across a
sync. MPI allows that, but libraries written for POSIX file systems put just a barrier between a write and
a read. A stale read is a wrong answer, so the default pays a round trip, and a hint turns it off.

**NFS is used without its cache.** We had taken every directory that a node sees directly for coherent. Linux's NFS client is not:
a sync drops no stale page, and `nfs_can_extend_write` widens a small write to the whole of a cached page unless the file has
range locks or is synchronous. Two nodes that write neighbouring bytes can so undo each other, which is what MPICH's locks prevent. Locks would pin the rank, and
dropping the cache before each write races with the node's other ranks, so we set `O_DIRECT` for the length of each access. This came from reading the kernel's source.

**`run` is an NFS client too.** We then ran it against Linux 6.1's own server, in an emulated machine with a mount and a cache for each node. Ranks at home
passed. But once one had moved to a cloud, a home rank read back its own word of the round before: `run` had written the cloud rank's bytes through its cache, which
widened them. Direct access for all of `run`'s writes would make each line of a log wait for the server's disk. So a write stays cached if widening
can add only bytes that the same file has written since its last sync, and any other goes direct. `run` also asks the server for each `stat`.

On version 4.2 the first run failed for another reason. The kernel took the three mounts for one client, so the server never recalled a delegation.
Each mount now has a host name and a server address of its own.

**Names are cached too.** Rank 0 deleted a file and made another of the same name, and the others' `MPI_File_open` failed with a stale handle, in one run of two. Their clients
still took the name for the old file. Had somebody kept that open, they would have opened it without an error. Each rank now asks the server about the directory first, and
the next 32 runs passed, on versions 3 and 4.2. It costs a served file two more round trips at the open. Asking first what kind of file system it is would cost the same.

**A collective write ignores the visibility hint.** Other ranks carry out a rank's write, so under `causeway_visibility=sync` the rank then read its own old
bytes from its node's cache, which MPI does not allow. The exchange now flushes before and after, and the next read syncs.

**Shared memory is passed over a socket.** At first the other ranks opened rank 0's descriptor under `/proc`. A rank that has moved
has process ids of its own, so that path was missing or, worse, some other process's file, which would then have been truncated. A file in `/dev/shm` would be
left behind by a crash, and containers keep that directory small.
