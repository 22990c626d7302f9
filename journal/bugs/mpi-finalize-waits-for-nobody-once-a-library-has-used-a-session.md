# `MPI_Finalize` waits for nobody once a library has used a session, so rank 0 merges old files

- Status: fixed
- Test: `tests/bugs/mpi/calls/mpi-finalize-waits-for-nobody-once-a-library-has-used-a-session`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: Rank 1 writes its part before `MPI_Finalize`. Rank 0 reads the old one after it, with status 0. It reads the new one with no session, and under stock MPICH.
- The tester's cause: library/mpi/src/lifecycle.rs:57 skips `ending::finish` if any session was ever opened, even one that is closed.
- The tester's remedy: In that case still flush and meet the world's ranks in `MPI_Finalize`, and put off only the leaving.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. With no session open, the call flushes and waits until the log says that the whole world has called it. A barrier would not do, since the other ranks need not have used a session. See [Closing a job](../closing-a-job.md).
