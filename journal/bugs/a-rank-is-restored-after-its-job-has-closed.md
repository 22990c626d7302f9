# A rank is restored after its job has closed

- Status: fixed
- Test: `jobs_outlast_the_loss_of_all_their_nodes_or_are_kept` in `crates/tools/sim`, for the rule. No test shows it on the real agent
- Rank: 3 (model-labelled)
- Group: closing
- Found by: the simulator, in two seeds of 1,500
- Promise: a job closes when its processes are gone.
- Shows: a job fails in a rollback while a node is about to restore a rank. That node has no process yet, so it says that it has finished. It then starts the copy, which is stopped, and kills it a moment later.
- Cause: nothing ended a restore with its job. The real agent had the same gap, by reading.
- Fix: an agent starts no copy for a job that it knows to be doomed.

Counting a restore as a process was not chosen: one that waits for a lock or a silent holder would keep the job from closing.
