# A program's own reduction runs under the library's lock, and deadlocks with a thread that asks for the node's name

- Status: open
- Test: `tests/bugs/messages/own-reduction-deadlocks-with-a-thread-that-logs`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case
- Promise: I1
- Shows: a reduction operation takes a lock of the program's, and a logging thread calls `MPI_Get_processor_name` under that lock. Expected 500 reductions to end, as under stock MPICH. The rank hangs, and so does the library's own thread. In mpi4py the lock is the interpreter's, so a Python operation and a second thread suffice, with no lock in sight (`threads.py`: hung 1 of 1; fine under stock MPICH, and without that call). An operation that calls `MPI_Get_processor_name` itself ends the job with "may not communicate".
- Repeats: 3 of 3; the control (the name is asked for outside the lock) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/collective/execute.rs:327 and task.rs:169 (read): the operation is called inside a task, with the library's lock held. crates/library/mpi-abi/src/environment.rs:107 takes that lock for a local query, and so does every call that communicates.
- The tester's idea for a fix: let go of the lock around the program's function, as `request::query` does. At the least, keep the node's name and `MPI_APPNUM` outside the lock.
- Found by: the mpi tester (a model)
