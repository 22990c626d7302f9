# A paused node's rank rewrites a result after its elastic job has ended with 0

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-paused-nodes-rank-rewrites-a-result-after-the-job-has-succeeded`
- Rank: 1 (model-labelled)
- Group: orphans
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Each member adopts every epoch in order, and only one copy of a moved rank runs on. Nothing from an abandoned timeline arrives afterwards, and a returning node does no harm.
- Shows: After status 0, `part.1` holds "step 6 of 2 ranks". The node runs again, and it becomes "step 3 of 3 ranks", or empty.
- The tester's cause: Home's ranks write the shared disk directly. Only the agent kills them, after it has heard from a relay (agent/src/job.rs:187), and the rank wakes first (read).
- The tester's remedy: Give each node a lease, and hold its ranks' file calls while that has lapsed.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. An elastic rank that writes directly is now watched from its start. If its keeper has stood still for 2 s, it holds each change until the console says that the job still has the node.
The script depends on a race, and passed once without the fix. `after_a_pause_an_elastic_rank_writes_only_if_the_job_still_has_its_node` keeps the agent asleep, and fails without it. See [Closing a job](../closing-a-job.md).
