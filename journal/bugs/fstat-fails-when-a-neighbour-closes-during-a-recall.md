# fstat of an open file fails with ESTALE if a neighbour closes the file while the call waits out a cut

- Status: fixed
- Test: `tests/bugs/files/served/fstat-fails-when-a-neighbour-closes-during-a-recall`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (the node with the file's lease is cut off for a few seconds, and two ranks of another node have the file open)
- Promise: F7 (during a cut, calls wait and then run once)
- Shows: expected fstat to wait and succeed. Got "Stale file handle". lseek(SEEK_END) and MPI_File_get_size ask in the same way.
- Repeats: 3 of 3 runs; the control (no cut) 0 of 3
- The tester's cause: crates/state/files/src/remote/inodes.rs:102 with remote/session.rs:224 (read). The call names the file by the node's first handle, which is another rank's. Home postpones it, the mount queues it again unchanged, and the neighbour's Close overtakes it.
- The tester's idea for a fix: choose the target anew when a call is queued again, or keep a handle open while a waiting call names it.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: A call that fails with `ESTALE` is made again if the mount would now name its file otherwise. Holding the `Close` back was rejected: it also returns a lease, so two nodes could wait for each other.
- Cost: None.
