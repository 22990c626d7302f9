# Counts that differ hang a long broadcast or reduction, with no error

- Status: open
- Test: `tests/bugs/mpi/calls/counts-that-differ-hang-a-long-broadcast-with-no-error`
- Rank: 3 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Kind: hang
- Trigger: unusual
- Promise: Mismatched counts give an error; after a member dies or leaves, later calls on its communicators fail on all others.
- Shows: With 16,384 doubles at the root and 8,192 elsewhere, all four ranks wait for good. Stock MPICH says "Message truncated". `MPI_Reduce` of 2,048 against 4,096 hangs too.
- The tester's cause: collective/src/spread.rs:18 lets each rank derive its slices and leaders from its own count, so the plans differ and no message meets a receive that could notice.
- The tester's remedy: Send the length along one tree that no count changes, and fail all strands if it differs.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- A fixer (a model) read the executor, and built nothing. A run ends only when all its strands have, so a rank that notices the mismatch still waits for slices that nobody sends. A fix needs both a strand that no count changes, in every call, and a way to withdraw the other strands on all ranks.
