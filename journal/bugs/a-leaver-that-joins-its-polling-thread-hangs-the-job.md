# A leaver whose exit handler joins its polling thread never exits, and neither `leave` nor the job ever ends

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leaver-that-joins-its-polling-thread-hangs-the-job`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (a thread that polls with `MPI_Iprobe`, which an exit handler or a static destructor stops and joins)
- Promise: E9, E4, E17. The fix of a-leaver-with-a-thread-in-a-receive-aborts-the-job is not whole.
- Shows: `leave --deadline 10` is still waiting after 20 s, and `run` 15 s after the survivors were told to finish. No line says why. The release aborted the job with 76, so an abort has become a hang that keeps the node held.
- Repeats: 3 of 3; the control (the thread makes no MPI call) is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/ending.rs, `fail` (read). The thread's probe fails as sealed, and `park` sleeps for ever. So `pthread_join` never returns, nor would a wait for a mutex that the thread holds.
- The tester's idea for a fix: in a leaver, let `MPI_Iprobe`, `MPI_Improbe` and the tests find nothing instead of failing. For blocking calls, bound the clean-up once a thread is parked: flush, say so and exit.
- Found by: the tester of the first fixes (a model)

## The fix

In a leaver's other threads `MPI_Iprobe` and `MPI_Improbe` find nothing, so a poller runs until it is stopped. Any other call that meets the fatal handler ends its thread with the `exit` system call, which lets a join return.
`pthread_exit` would unwind into `catch (...)`, and a bound on the clean-up would cut off a handler that saves results. The main thread only sleeps, since `/proc/self` goes with it.

What remains: a thread that ends so releases no mutex, and a handler that then takes that mutex hangs.
