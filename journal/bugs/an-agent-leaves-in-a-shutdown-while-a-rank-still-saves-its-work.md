# An agent leaves in a shutdown while a rank still saves its work

- Status: fixed
- Test: `tests/bugs/recovery/signals/an-agent-leaves-in-a-shutdown-while-a-rank-still-saves-its-work`
- Rank: 2 (model-labelled)
- Kind: a rank's last result and output never reach home. The job reports the rank as lost, and goes on
- Takes: an ordinary fault. All of a cloud node's processes get `SIGTERM`, with 30 s of grace, outside Slurm. Its ranks save and exit with 143, one after 1 s and one after 10 s
- Promise: B1; `daemon/ending.rs`, "the ranks then need their agent for a last checkpoint"
- Shows: expected `result.1` and `result.2` at home. Got only `result.1`, and "rank 2 (m2) on east-0 was lost with its node" while the node was still up
- Repeats: 2 of 2. The control is right in 1 of 1
- The tester's cause: `LocalJob::awaits_shutdown` (agent/src/job/shutdown.rs) is true if *any* process has failed, so the agent ends 5 s after the signal under ranks that still run. An elastic job has no rollback to make up for it (read)
- The tester's idea for a fix: in an elastic job, go only when no rank of the node still runs
- Regression: yes, from dfbb96da. 3256a696 is right
- Found by: the review tester (a model)

## Fix

The tester's cause was right. Without a snapshot, the agent stays until each of the job's ranks there has ended and its output is home.
