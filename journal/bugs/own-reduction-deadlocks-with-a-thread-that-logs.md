# A program's own reduction runs under the library's lock, and deadlocks with a thread that asks for the node's name

- Status: fixed
- Test: `tests/bugs/mpi/calls/own-reduction-deadlocks-with-a-thread-that-logs`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case
- Promise: I1
- Shows: a reduction operation takes a lock of the program's, and a logging thread calls `MPI_Get_processor_name` under that lock. Expected 500 reductions to end, as under stock MPICH. The rank hangs, and so does the library's own thread. In mpi4py the lock is the interpreter's, so a Python operation and a second thread suffice, with no lock in sight (`threads.py`: hung 1 of 1; fine under stock MPICH, and without that call). An operation that calls `MPI_Get_processor_name` itself ends the job with "may not communicate".
- Repeats: 3 of 3; the control (the name is asked for outside the lock) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/collective/execute.rs:327 and task.rs:169 (read): the operation is called inside a task, with the library's lock held. crates/library/mpi-abi/src/environment.rs:107 takes that lock for a local query, and so does every call that communicates.
- The tester's idea for a fix: let go of the lock around the program's function, as `request::query` does. At the least, keep the node's name and `MPI_APPNUM` outside the lock.
- Found by: the mpi tester (a model)

## The fix

- Cause: as the tester read.
- Fix: a task only queues the program's operation (`mpi/src/callback.rs`). A thread that waits or polls runs it without the lock, and the step ends like a receive.
  A blocking call's operation runs on that call's own thread alone. Otherwise the logging thread could run it inside `MPI_Iprobe`, under the lock that the operation takes.
  The deferring of whole tasks to the program's threads is deleted, and so is the error "may not communicate".
- Not taken: keeping the node's name outside the lock. That passes the script, and any call that communicates still hangs.
- Cost: one allocation and one release of the lock for each call of a program's own operation.
- Tests: `collectives::an_own_operation_may_wait_for_a_thread_that_communicates`. The plans' unit tests put combinations off at random.
