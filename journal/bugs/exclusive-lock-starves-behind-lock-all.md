# An exclusive lock is never granted while other ranks keep taking MPI_Win_lock_all

- Status: no bug
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use
- Promise: I1 (the standard asks for no fairness of locks, but the job never ends, and it does under stock MPICH)
- Shows: five workers each loop over `MPI_Win_lock_all`, a read of a stop flag, 0.1 to 0.3 s of work and `MPI_Win_unlock_all`. Rank 0 takes an exclusive lock to set the flag. Expected the job to end in about 2 s, as under stock MPICH. The lock is not granted in 30 s.
- Repeats: 3 of 3; the control (the workers take `MPI_LOCK_SHARED`) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/window/target.rs:120 (read). `Lock::Assumed` passes every waiting exclusive lock for as long as any shared holder is left, so overlapping epochs shut the writer out for good.
- The tester's idea for a fix: let an origin pass a given waiter only once, for the epoch that was open when the waiter came. Its next `MPI_Win_lock_all` then queues behind it.
- Found by: the mpi tester (a model)

## Why it is no bug

MPI promises no fairness among locks. `MPI_Win_lock_all` returns before it has asked the targets, so its holder has been told that it has every lock. If a later access queued behind a waiting
exclusive lock, that lock's other holders could in turn be waiting for this origin, and a correct program would deadlock. Asking all targets at once would be safe, at a message to every rank for each epoch.

A second model, which did not write the code, agreed from the brief and its memory of the standard: progress is promised only to a call that is enabled, an exclusive lock is not while a shared one is held, and requests have no order. It would be a bug if the lock were not granted at a moment with no holder. The script was removed.
