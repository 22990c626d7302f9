# Several signals since the snapshot reach the ranks as one after a rollback

- Status: open
- Test: `tests/bugs/rollback/signals-merge-into-one-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R11 (signals that were sent since the snapshot are sent again), R1
- Shows: the user sends `run` three SIGUSR1, a second apart, and each rank's handler counts them. A node is lost. Expected: each rank ends with 3, as in an undisturbed run. Got: 1, with status 0 and no warning.
- Repeats: 3 of 3 runs; the control (no node is lost) is right in 3 of 3.
- The tester's cause: crates/daemons/agent/src/job.rs:288 sends all the signals that a restored rank is behind back to back, and the kernel merges like ones that are pending (read).
- The tester's idea for a fix: log when each signal came and replay them at their old distances, or at least wait until one has been taken before sending the next. A rank that stands still for a move or snapshot goes through the same code.
- Found by: the rollback tester (a model)
