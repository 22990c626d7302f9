# A cut-off node's rank rewrites a result after its elastic job has succeeded

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-cut-off-nodes-rank-rewrites-a-result-after-the-job-has-succeeded`
- Rank: 1 (model-labelled)
- Found by: a fixer (a model), who mended [the paused node](a-paused-nodes-rank-rewrites-a-result-after-the-job-has-succeeded.md)
- Shows: a home node loses its relays and keeps the shared disk. The job gives it up and ends with 0. Its rank then overwrites a survivor's file.
- Cause: an elastic job has no journal to fence a node, and its keeper looked only for a gap in its own clock.
- Fix: when no relay has answered for 0.75 s, the agent tells its keepers. They hold changes to files until the console confirms that the job has the node, as after a pause.
- Cost: the node cannot tell its own cut from the loss of all home's relays, so an elastic job's writes wait through that too. Stores to a shared mapping are still not held.
