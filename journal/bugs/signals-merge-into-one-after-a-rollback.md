# Several signals since the snapshot reach the ranks as one after a rollback

- Status: fixed
- Test: `tests/bugs/recovery/signals/signals-merge-into-one-after-a-rollback`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R11 (signals that were sent since the snapshot are sent again), R1
- Shows: the user sends `run` three SIGUSR1, a second apart, and each rank's handler counts them. A node is lost. Expected: each rank ends with 3, as in an undisturbed run. Got: 1, with status 0 and no warning.
- Repeats: 3 of 3 runs; the control (no node is lost) is right in 3 of 3.
- The tester's cause: crates/daemons/agent/src/job.rs:288 sends all the signals that a restored rank is behind back to back, and the kernel merges like ones that are pending (read).
- The tester's idea for a fix: log when each signal came and replay them at their old distances, or at least wait until one has been taken before sending the next. A rank that stands still for a move or snapshot goes through the same code.
- Found by: the rollback tester (a model)

## The fix

- Cause: the agent sent a rank's whole backlog at once, and the kernel merges like signals that are pending.
- Fix: `job/signals.rs` sends the next only when the last is no longer pending, and 250 ms have passed, for handlers that only set a flag. It does so after a move or snapshot too. The count in the rank's image goes up one signal at a time, so a second rollback loses none. If a signal stays pending for 3 s, the program has blocked it, and the rest go at once.
- Not taken: a queue in the keeper, which a snapshot would count as delivered.
- Limit: the point in the program at which a signal came is not restored.
