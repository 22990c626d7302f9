# After `MPI_Win_complete` has timed out in a cut, the target's `MPI_Win_wait` hangs for good

- Status: fixed
- Test: `tests/bugs/mpi/network/a-time-out-loses-the-end-of-an-access-epoch`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault (a cut, with `--send-timeout` and `MPI_ERRORS_RETURN` on the window)
- Promise: E17 (once a fault ends, the job goes on); I1. The documents give a time-out only to sends.
- Shows: rank 0 calls `MPI_Win_complete` during a cut of 12 s, and gets class 112. Expected: after the heal rank 1's `MPI_Win_wait` returns, with success or an error, or a second call ends the epoch. Got: it still waits 45 s later, and a second `MPI_Win_complete` gives `MPI_ERR_RMA_SYNC`, so the program has no way to release it.
- Repeats: 3 of 3 runs; the control (no time-out) is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/window/access.rs:132 (read). The end of an access epoch is the one message of a window that is sent in `Mode::Standard`, so its clock runs. The time-out buries it, and the origin forgets the epoch all the same.
- The tester's idea for a fix: send it untimed, as a collective call's steps are, and wait for its confirmation; or report the time-out and leave the message queued.
- Found by: the leads tester (a model)

## The fix

The end of an access epoch is sent untimed. It still waits for its confirmation, so `MPI_Win_complete` blocks in a cut and succeeds after the heal.
