# While Slurm pauses one job, another that shared a dead cloud node with it hangs

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-paused-slurm-job-keeps-another-job-from-outliving-a-cloud-node`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: The old manual's `recovery.md`: a dead node causes a rollback after at most the node time-out. The old manual's `promises.md`: survivors know of a dead node in 20 s.
- Shows: Two jobs have a rank on one cloud node. The first is paused by `scontrol suspend`, and the node dies. After 40 s the second still waits in its reduction.
- Cause: `silent_hosts` in coordinator/losses.rs gives every silent node of a paused job 7 days, also one outside the allocation, and a node is waited for as long as any of its jobs wants (read).
- Repeats: 2 of 2 at 85f2a334; the control is right, and so is 953f10fe.
- Fix: a paused job holds back no running job's node outside its allocation. It meets that loss itself when it goes on.
