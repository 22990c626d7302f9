# `shrink` onto a node with no room for images says done, and the job never gets another snapshot, with no warning

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/shrink-onto-a-node-with-no-room-for-images-silently-ends-all-snapshots`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (one home node's disk for images has under 256 MiB free)
- Promise: R2, R6, R1 (the old manual's `recovery.md`: a snapshot is taken "after every resize", and with `--snapshots 1` every second)
- Shows: two other home nodes have room. `shrink` picks the full one, and exits with 0. Every later snapshot fails, so the job's only one is home's copy from before the burst. Expected another node, a refusal, or a warning. `run` and `shrink` say nothing; only `status` tells, in words that contradict themselves ("needs 1 MB, and ... can spare only 104"). When one more home node was then lost the job failed (2 of 2), as in `idle-node-with-a-full-disk-makes-a-rollback-fail`.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: the plan does not ask a target for room for images (crates/tools/cli/src/resize/ranks.rs:41 asks only for memory). The resize counts as done because home's old copy needs no released node, and `announce` (crates/tools/cli/src/run/protection.rs:163) warns only when there is no snapshot at all (read).
- The tester's idea for a fix: pass over targets and holders without room. Warn, and again at intervals, while snapshots keep failing, and give the age of the last safe one.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: `run` warned only if the job had no snapshot at all.
- Fix: it also warns if one fails after a move, or four in a row, with the cause and the snapshot that a rollback would go to.
- Wrong guess: that counting failures was enough. They come 15 s apart.
- Not done: the plan does not ask a target for room for images. The job keeps its older snapshot.
