# A `grow` that goes back puts ranks on nodes that it has called "free to switch off"

- Status: fixed
- Test: `tests/bugs/operations/fleet/grow-goes-back-onto-a-node-that-it-called-free`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: an ordinary fault (a new node is slow, and the operator switches the emptied ones off some seconds or minutes later)
- Promise: E2, O10 (a cloud node is used "only when a command offers it")
- Shows: `grow model west` empties east-0, and prints `free to switch off: east-0`. 19 s later the console moves all ranks back there by itself. Expected: switching east-0 off is harmless. Got: the job fails (here with `--snapshots off`; with snapshots it would roll back).
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/resize/review.rs:135 offers the job its earlier nodes again, held or not, for up to 320 s after resize/plan.rs:95 has released them (read).
- The tester's idea for a fix: go back only to nodes that the job may still use, or keep the emptied nodes held, and say so, until the review is over.
- Found by: the operator tester (a model)

## The fix

- Cause: the way back named nodes whether or not the job might still use them.
- Fix: the review plans from only the nodes that the job may use without an offer.
- Cost: a `grow` from one cloud to another cannot go back to nodes that it emptied.
