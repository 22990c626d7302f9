# A rollback leaves the name of a Unix socket that the job bound, so the replay cannot bind it

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-leaves-a-socket-that-the-job-bound`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R12 (a name that the job created is free again), R1
- Shows: after a snapshot a home rank binds `control.socket` in the job's directory, and a node is lost. Expected: the replay binds it again, and prints `ok`. Got: `bind` fails with EADDRINUSE, and the job ends with another result and status 0.
- Repeats: 3 of 3 runs; the control (no node is lost) is right in 3 of 3.
- The tester's cause: crates/library/watch/src/filter.rs:58 `BY_NAME` lacks `bind`, so no record says that the name was absent (read). In a directory that the job made, the same socket would make clash.rs blame another process and end the job.
- The tester's idea for a fix: show `bind`, and treat one with a path as `Call::Create`. state/temporary/src/journal.rs `remove` knows of this gap, and mends it only for temporary directories.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The filter shows `bind`, and one with a path counts as a creation.
