# A resize that waits for its snapshot is pending with an empty reason

- Status: fixed
- Test: `cargo nextest run -p causeway-membership a_resize_that_waits_for_its_snapshot_says_so`
- Rank: 3 (model-labelled)
- Found by: CI on a starved machine. A fixer (a model) traced it.
- Promise: A resize that is not done says why.
- Shows: `causeway: pending: . It will settle by itself`, and `status` names nothing that the move waits for.
- Cause: `waits` in crates/control/membership/src/coordinator/views.rs made one sentence for each domain that was not ready. Here all were, and the leader held the move back for the snapshot that must be safe before it is done.
- Fix: If no domain holds an attempt up, it names that snapshot, or the leavers that have not accounted for their messages. A refusal at the deadline and `status` use the same words.
- Cost: None.
