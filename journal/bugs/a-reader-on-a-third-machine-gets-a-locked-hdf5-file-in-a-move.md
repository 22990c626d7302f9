# On NFS, a reader on a third machine gets an HDF5 file's lock in a move, and reads the file half-written

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-reader-on-a-third-machine-gets-a-locked-hdf5-file-in-a-move`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a fixer (a model), as the limit of [a fix](reader-gets-a-locked-hdf5-file-half-written-in-a-move.md)
- Promise: Held locks survive a move.
- Shows: A reader that waits and one that polls both read "torn!" at the first move between two NFS clients. The job notices nothing.
- Cause: The lock is free from the old copy's death until the new copy asks again. Agents look for waiters in their own kernels, and see none on another client.

## The fix

On NFS an `flock` is a record lock on all bytes, and the server takes an `F_OFD_SETLK` through the same open file for the same owner's. So the old copy gives up one byte far past the file's end, and the new copy locks that as
its marker. Nobody else can then have the whole file, and the new copy can as soon as the old one has gone. For a rank in a cloud, the console now takes a marker through the open file that holds the `flock`.

It adds two round trips to the move of a cloud rank that holds an exclusive lock. Refusing such moves on NFS was the other way. That would have kept every model at home that has netCDF-4 output open.

Where one kernel has the file, the two kinds of lock are independent. Waiters show there and refuse the move, but a process that polls can still get the lock in the instant between the copies. Lustre and GPFS were not at hand.
