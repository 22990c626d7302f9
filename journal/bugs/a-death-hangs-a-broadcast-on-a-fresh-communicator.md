# After a death, a long collective call on a new communicator never returns, and the elastic job stands still

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-hangs-a-broadcast-on-a-fresh-communicator`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: I3, E11
- Shows: each step duplicates the world and broadcasts 1 MiB on it. Rank 2 is killed while rank 1 has yet to reach the duplicate. Expected rank 0's `MPI_Bcast` to fail, and the next barrier to drop rank 2. Got rank 0 in `MPI_Bcast` for ever, and rank 1 in the barrier.
- Repeats: 3 of 3; the control (rank 1 is slow after the duplicate, not before) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/elastic/mod.rs:167 and communicator.rs:180 (read; `status` shows the open sends). A failed call returns only when its sends have ended (task.rs:181), and a long send ends only because its receiver runs `discard_messages`. That starts only for communicators that are live at the death. Rank 1's `MPI_Comm_dup` fails, so it never has the context.
- The tester's idea for a fix: withdraw a failed call's unmatched sends at the sender, as `MPI_Cancel` does. The same gap is in every constructor that can succeed on some ranks only (split, create, cart, files, windows), and in a communicator that is opened after the death is known, such as the world of a join (barrier.rs, `enter_next_world`).
- Found by: the elastic tester (a model)

## The fix

The tester's cause was right. A task that fails withdraws its own unmatched sends, as `MPI_Cancel` does (`task.rs`). That needs only the receiver's library, so it
holds for every constructor that succeeds on some ranks alone. Discarding at the receiver stays, to free credit. Cost: a failed task looks at each of its rank's pairs once.
