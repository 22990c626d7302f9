# A process that waits for an HDF5 file's lock gets it in a move, and reads the file half-written

- Status: fixed
- Test: `tests/bugs/migration/open-files/reader-gets-a-locked-hdf5-file-half-written-in-a-move`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (`flock -s out.h5 COMMAND` while the writer moves)
- Promise: F5, V2, V5 (X25 excuses it)
- Shows: the rank holds the exclusive lock from its first write to its last. Expected the reader to see "whole", or the move refused. Got "torn!" every time, and status 0 from all. The file here has only HDF5's signature, which is all that the move looks at.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: the new copy queues for the lock (crates/library/checkpoint/src/descriptors/locks.rs, `claim`), so an earlier waiter wins when the old copy dies. `take_over` notices only changes (read).
- The tester's idea for a fix: hand the open file itself to whoever holds the lock next (the console, for a cloud), so that it is never dropped; or refuse the move if /proc/locks shows a waiter.
- Found by: the known tester (a model)

The kernel gives a lock to the earliest waiter. The source's agent now looks for waiters in /proc/locks before the stop, and both agents look again once the new copy has queued. For a served file the rank asks the console to look. A waiter refuses the move by name. Later waiters queue behind the new copy.

Handing the open file over, as the tester proposed, works only inside one kernel, and an `flock` cannot pass between two NFS clients. So a process that only tries the lock can still get it in the instant between the copies, and a waiter on a host that is neither source, target nor the console's is not seen. [On NFS both are now kept out](a-reader-on-a-third-machine-gets-a-locked-hdf5-file-in-a-move.md).
