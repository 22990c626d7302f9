# After a death, MPI_Get goes on writing into the program's memory when its epoch has ended and its window is freed

- Status: fixed
- Test: `tests/bugs/mpi/calls/a-get-writes-into-memory-after-its-window-is-freed`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: I1, I5 (the old manual's `elastic.md`: a window that lost a member is freed all the same)
- Shows: rank 0 gets 32 MiB from the living rank 1 in a cloud, and rank 2 is killed meanwhile. `MPI_Win_unlock` fails and `MPI_Win_free` frees the window, so the buffer is the program's again, and it clears it. Expected it to stay clear. Got about 33 million bytes overwritten afterwards. A program that frees or reuses the buffer has its heap or its data silently damaged.
- Repeats: 3 of 3; the control (no death) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/window/synchronise.rs:119, `settle` (read): with accesses open and a member lost it returns the error at once. The `Exchange` task (access.rs) keeps its receive posted on the program's buffer, and neither the unlock nor `free` (window/mod.rs) ends it.
- The tester's idea for a fix: on a lost member, withdraw the open receives or point them at scratch memory before any synchronising call returns. `MPI_Get_accumulate`, `MPI_Fetch_and_op` and `MPI_Compare_and_swap`, whose results are often on the stack, share the path, and so does any window after a plain leave.
- Found by: the elastic tester (a model)

## The fix

The tester's cause was right. Each request on a window watches for a lost member. It then withdraws its unmatched transfers, waits for the matched ones, and fails; a new one fails at once, since
replies pair by order. No synchronising call, and no `MPI_Win_free`, returns while a request that it covers is open. Pointing receives at scratch memory was not needed.
Cost: the error waits for a transfer that has begun.
