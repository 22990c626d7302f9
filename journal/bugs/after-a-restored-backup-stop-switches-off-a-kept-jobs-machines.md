# After a restored backup, `stop` switches off a kept job's machines

- Status: fixed
- Test: `tests/bugs/operations/fleet/after-a-restored-backup-stop-switches-off-a-kept-jobs-machines`
- Rank: 2 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: No command stops a node that keeps a shelved job (the old manual's `nodes.md`). If all registrars' disks are set back, jobs with snapshots are kept (the old manual's `epochs.md`).
- Shows: A job grows into a cloud, and an outage takes its `run` and the registrar's disk. The operator restores a backup from before the `grow`. `stop east` exits with 0 and stops the machines that have the job's newest snapshot. `resume` can then only go back to home's copy. `drain` calls those nodes free too.
- Cause: Only the log says which nodes keep a job (`keeps`, in `crates/control/membership/src/registry.rs`). The agents know their shelves, and nothing asks them. Emptied registrars know of none either (read).
- Fix: `drain` and every stop ask each live node for the newest snapshot of each job on its shelf (`crates/control/fleet/src/shelves.rs`). The node stays on if the log has never had that job, or never came as far as that snapshot. [`resume` clears the shelves](resuming-an-older-snapshot-leaves-the-shelves-full.md), and the script checks that `stop` then works.
- Cost: One question to each node before a stop, and 5 s if a live node does not answer. Such a node is stopped, as a silent one is. A job that only its nodes know cannot be cancelled, so the refusal names the directories to delete.

To spare every node with something on its shelf would be wrong. A node that a job has given up shelves its images too, and would then be billed for 72 hours.
