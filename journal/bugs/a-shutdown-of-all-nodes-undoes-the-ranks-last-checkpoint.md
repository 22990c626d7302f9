# A shutdown of all a job's nodes undoes the ranks' last checkpoint

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-shutdown-of-all-nodes-undoes-the-ranks-last-checkpoint`
- Rank: 1 (model-labelled)
- Kind: lost data. One checkpoint is undone, the other is never written, and the job is lost too
- Takes: an ordinary fault. Every process on all of a protected job's nodes gets `SIGTERM`, and `SIGKILL` 30 s later, outside Slurm. `run` is on another host. The ranks write a checkpoint and exit with 143, at times some seconds apart (1 s and 15 s here). No real init or batch system was run
- Promise: R1; `daemon/ending.rs`, "the ranks then need their agent for a last checkpoint"
- Shows: expected both checkpoints, as 3256a696 leaves. Got "home-0 stopped answering, so the job rolls back", onto home-1, which is itself shutting down. That kills rank 1 as it saves, and moves `result.0` to the hidden `undone-1`. The restored ranks have had no signal, so they run until the `SIGKILL`: "no snapshot is left to go back to"
- Repeats: 3 of 3. The control is right in 1 of 1
- The tester's cause: `is_needed` (agent/src/daemon/ending.rs) lets the first node's agent go after 5 s, and nothing tells the leader that the other nodes had the signal too. Only `SLURM_JOB_ID` guards against this (read)
- The tester's idea for a fix: let an agent report its `SIGTERM`. Restore no rank on such a node, and begin no rollback if no other node could take the ranks
- Regression: yes, from dfbb96da. 3256a696 is right
- Found by: the review tester (a model)

## Fix

Only a cloud's agent now goes by itself, as its job has home to go back to. The test for Slurm was a guess at who signals all nodes, and is gone. [One home node's slow shutdown](a-slow-shutdown-of-a-home-node-ends-the-job.md) stays open.
