# A job that spawns back to back cannot be shrunk, so its cloud cannot be released

- Status: fixed
- Test: `tests/bugs/mpi/spawn/shrink-of-a-job-that-spawns-often-is-refused`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use
- Promise: E6, B1
- Shows: rank 0 spawns a short-lived worker every 20 ms or so, with no fault. Expected `shrink` to get its turn. Got "another resize of the job is in progress" after 31 s. Its plan had 153 ranks (see finished-workers-pile-up-while-their-parent-keeps-spawning). With 200 ms between spawns it was done in a second (one run).
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: each spawn is an attempt and an epoch. crates/tools/cli/src/resize/turn.rs:22-40 only waits for a gap and plans again, and nothing holds the next spawn back (read).
- The tester's idea for a fix: let a waiting command reserve the next turn, as a snapshot that is due does, and apply its plan to the later epoch.
- Found by: the known tester (a model)

## The fix

- Cause: every spawn made the command's plan stale, and nothing held the next one back.
- Fix: a command that meets a spawn, or must plan again, reserves the next turn. The leader holds spawns until a resize begins, or for 10 s. That is not logged, since the command asks again.
- Not taken: applying the plan to a later epoch, whose new ranks may be on the nodes that are to go.
