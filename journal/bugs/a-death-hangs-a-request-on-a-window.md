# After a death, the wait for an MPI_Rget never returns if its living target has freed the window

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-hangs-a-request-on-a-window`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: E11, I3 (the old manual's `elastic.md`: operations on a window that lost a member fail)
- Shows: rank 1 waits in `MPI_Win_free` for the slower rank 0, and rank 2 is killed. That call fails and frees the window, as the manual says. Rank 0 then calls `MPI_Rget` on rank 1, and waits. Expected an error. Got a wait without end, with rank 1 in the world barrier.
- Repeats: 3 of 3; the control (`MPI_Get` and `MPI_Win_flush`) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/window/access.rs:61 and 237, `start` and `Exchange::advance` (read). Neither asks `check_whole`, and the target's service has stopped (window/mod.rs, `free`), so no reply comes.
- The tester's idea for a fix: refuse an access on a window that has lost a member, and end open `Exchange` tasks when it does. `MPI_Rget_accumulate`, and a long `MPI_Rput` or `MPI_Raccumulate`, wait in the same way.
- Found by: the elastic tester (a model)

## The fix

The tester's cause was right. Each request on a window watches for a lost member. It then withdraws its unmatched transfers, waits for the matched ones, and fails; a new one fails at once, since
replies pair by order. No synchronising call, and no `MPI_Win_free`, returns while a request that it covers is open. Pointing receives at scratch memory was not needed.
Cost: the error waits for a transfer that has begun.
