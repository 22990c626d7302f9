# A leave aborts the whole job if another thread of the leaver is in MPI_Recv

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leaver-with-a-thread-in-a-receive-aborts-the-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use
- Promise: E9, E2, I1 (any thread level)
- Shows: under `MPI_THREAD_MULTIPLE` each rank has a thread that waits in `MPI_Recv`, with the default handler. Expected the leaver to exit with 0. Got "MPI_Recv: Process left the job: this rank has left the job", the job failed with 76, and `leave` gave 1.
- Repeats: 3 of 3; the control (no second thread) is right 3 of 3.
- The tester's cause: crates/library/delivery/src/delivery/epochs.rs:157 (read). The seal fails every posted receive with `Failure::Sealed`. The thread wakes, its error goes to the fatal handler, and `runtime::abort` reports `Aborted` while the main thread still waits to be dismissed.
- The tester's idea for a fix: once a rank is leaving, park any other thread that is in, or enters, an MPI call. The same happens to its sends and probes (`refuses_send`, `refuses_receive`), and to any call after `ENDED` is set while `atexit` handlers run.
- Found by: the elastic tester (a model)

## The fix

In a leaver, an error of leaving that reaches the fatal handler parks only its thread. Parking at any error would hang an exit handler that joins the thread. See [how a process ends](../how-a-process-ends.md).
