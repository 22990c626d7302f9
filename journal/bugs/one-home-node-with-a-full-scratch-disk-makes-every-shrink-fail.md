# One home node with a full scratch disk makes every `shrink` fail, though other nodes have room

- Status: fixed
- Test: `tests/bugs/migration/moves/one-home-node-with-a-full-scratch-disk-makes-every-shrink-fail`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: B1, E17
- Shows: the cloud's rank has a temporary file of 2 MB, and home's emptiest node has no room for it. Expected the rank on another node. Got the same node chosen three times, and each time "no space left", so the cloud is not released. The user can still `move` the rank by name (not tried).
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/resize/plan.rs:297-330 chooses by ranks, memory and processor alone, and turn.rs plans again only after an overlap (read).
- The tester's idea for a fix: plan again without a target that has refused a rank for a cause of its own.
- Found by: the known tester (a model)

## The fix

- Cause: each plan chose the same target, since nothing remembered its refusal.
- Fix: `grow`, `shrink` and drains plan again without a target that turned a rank away, up to four times.
- Cost: a refusal that would come from every target comes later.
