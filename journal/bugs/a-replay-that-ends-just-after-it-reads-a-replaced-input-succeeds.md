# A replay that ends just after it reads a replaced input succeeds

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-that-ends-just-after-it-reads-a-replaced-input-succeeds`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: Losing a node never gives a wrong answer. A replay that may have seen a changed input fails the job.
- Shows: a cloud rank reads `in/forcing` and leaves a marker, on which the user's script replaces that file. A node is lost between the two. The replay reads the second day's forcing for the first and ends at once, and the job exits with 0. If it works on for 8 s, it fails with the cause.
- The tester's guess at the cause: nothing waits for a mount's notes of what it has answered, so the last ones can miss the final `check_replay` in crates/daemons/console/src/supervise.rs.
- A wrong guess: that only a slow replay shows it. One that is ten times as slow and works on is caught, in 6 of 6 runs.
- The tester's idea for a fix: a rank's exit waits for its notes, as it does for its writes.
- Repeats: 3 of 5 runs at e9a7ae5d, so one right run proves nothing; the control is right.

## The fix

A job that ends drops its snapshots. That stopped the recording, and with it the watch over the replay, often before the last check. The console now checks first. The script was then right in 12 of 12 runs.

What is left: nothing waits for a mount's notes. The news of a job's end has further to go than they do, and no run has shown it to overtake them.
