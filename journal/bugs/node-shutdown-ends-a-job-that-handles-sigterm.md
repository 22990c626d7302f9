# A node's orderly shutdown ends the job if the program handles SIGTERM

- Status: fixed
- Test: `tests/bugs/recovery/signals/node-shutdown-ends-a-job-that-handles-sigterm`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1; the old manual's `recovery.md`, A rollback: a node that shuts down counts "as a dead one", and after a SIGTERM that was not sent through the job "the job waits 20 s to see whether the node follows its rank"
- Shows: a node shuts down, as a reclaimed spot machine does: its rank gets SIGTERM, and a second later the node is gone. The program's handler prints a word and exits with 1, as some run-times do unasked. Expected: a rollback. Got: at once "rank 1 exited with status 1", and the job ends with a safe snapshot unused.
- Repeats: 3 of 3 runs; the control (the same shutdown, no handler) is right in 3 of 3.
- The tester's cause: crates/control/membership/src/coordinator/rollbacks.rs:110 waits only if the rank died OF the signal (`Exit::Signal(SIGTERM)`), and `loss` at :68 counts only such outside causes (read).
- The tester's idea for a fix: wait the 20 s for any end of a rank whose keeper or library saw a SIGTERM that was not the job's. A handler that calls `MPI_Abort` needs the same.
- Found by: the rollback tester (a model)

The cause was as read. The keeper now tells its agent if it has had a `SIGTERM` itself, as every process does in a shutdown, or if its child has ended inside a handler for one. A process that has ended keeps its
signal masks until it is collected, and in a handler the signal is both caught and blocked. The agent then holds that rank's failure back for 20 s (`job/shutdown.rs`), if the job has a snapshot or is elastic. If the node goes, that is a loss like any other.

It costs such a failure 20 s if the node stays. In those jobs any `MPI_Abort` is reported once its rank has exited, or after 1 s. A signal to the rank alone is not seen if its handler only sets a flag, or if the rank has moved.

| Option | Why not |
|---|---|
| Report such an end as a death by `SIGTERM`, for which the leader waits | If the node stays, the job has the wrong status |
| A new finding for the leader to wait on | It would have to count in three places, and do nothing for elastic jobs |
| Wait after any failure of a program that catches `SIGTERM` | Every error of a program built with some Fortran compilers would take 20 s |
