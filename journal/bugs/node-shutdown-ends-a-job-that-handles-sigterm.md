# A node's orderly shutdown ends the job if the program handles SIGTERM

- Status: open
- Test: `tests/bugs/messages/node-shutdown-ends-a-job-that-handles-sigterm`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1; docs/recovery.md, A rollback: a node that shuts down counts "as a dead one", and after a SIGTERM that was not sent through the job "the job waits 20 s to see whether the node follows its rank"
- Shows: a node shuts down, as a reclaimed spot machine does: its rank gets SIGTERM, and a second later the node is gone. The program's handler prints a word and exits with 1, as some run-times do unasked. Expected: a rollback. Got: at once "rank 1 exited with status 1", and the job ends with a safe snapshot unused.
- Repeats: 3 of 3 runs; the control (the same shutdown, no handler) is right in 3 of 3.
- The tester's cause: crates/control/membership/src/coordinator/rollbacks.rs:110 waits only if the rank died OF the signal (`Exit::Signal(SIGTERM)`), and `loss` at :68 counts only such outside causes (read).
- The tester's idea for a fix: wait the 20 s for any end of a rank whose keeper or library saw a SIGTERM that was not the job's. A handler that calls `MPI_Abort` needs the same.
- Found by: the rollback tester (a model)
