# MPI_Abort never ends the job while another thread waits in fgets

- Status: fixed
- Test: `tests/bugs/mpi/calls/abort-hangs-while-a-thread-reads-a-stream`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use
- Promise: I13
- Shows: rank 0 has a thread that reads commands with `fgets(stdin)`, and calls `MPI_Abort(7)`. Expected the job to end with 7, as it does at once under stock MPICH. Nothing is printed and the whole job runs on for as long as the input stays open and silent.
- Repeats: 3 of 3; the control (no such thread) is right 3 of 3.
- The tester's cause: crates/library/mpi-abi/src/environment.rs:62 (read). `fflush(NULL)` takes the lock of every open `FILE`, and the reader holds that of `stdin` while it blocks. This comes before the agent is told of the abort. Any stream will do: a `popen` pipe, a FIFO, or a write to a full pipe.
- The tester's idea for a fix: tell the agent first and let it end the rank after a grace; or flush with `ftrylockfile`, or as `exit` does, without waiting for locks.
- Found by: the mpi tester (a model)

## The fix

An abort first sets a timer of 5 s. If that rings, its handler tells the agent and exits, with no lock and no heap. The flush still comes before the telling, since the agent kills the job. See [how a process ends](../how-a-process-ends.md).
