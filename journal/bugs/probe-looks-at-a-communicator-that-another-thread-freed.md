# A probe on a new communicator looks at the one that another thread has just freed, and never returns

- Status: fixed
- Test: `tests/bugs/mpi/calls/probe-looks-at-a-communicator-that-another-thread-freed`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (a race, under `MPI_THREAD_MULTIPLE`)
- Promise: I1
- Shows: four threads each duplicate their own communicator, send one message on it, probe, receive and free. Expected every probe to find the message that was just sent. Within seconds one thread stays in `MPI_Probe` for good, while the others go on. It took some 17,000 to 73,000 rounds of that thread.
- Repeats: 4 of 4; the control (`MPI_Comm_dup` and `MPI_Comm_free` under a mutex of the program's) is right 3 of 3, for 40 s each.
- The tester's cause: crates/library/mpi/src/communicator.rs:392-393 (read; the control fits). `free` releases the handle and only then bumps `CHANGES`. In between, another thread's new communicator gets the same handle, and `Recent::get` still holds the old one under that handle and count. `point::probe` clones it and waits on the dead context. `MPI_Iprobe` would likewise answer for the wrong communicator.
- The tester's idea for a fix: bump `CHANGES` in `register` too, or under the table's lock before the slot can be reused. `install` (:320) has the same order.
- Found by: the mpi tester (a model)

## The fix

The cache is deleted. Bumping its count in one more place would have worked, and left the next handle's race to be found. Cost: four atomic operations a probe.
