# After a restored backup, `stop` switches off a kept job's machines

- Status: open
- Test: `tests/bugs/fleet/after-a-restored-backup-stop-switches-off-a-kept-jobs-machines`
- Rank: 2 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: No command stops a node that keeps a shelved job (docs/nodes.md). If all registrars' disks are set back, jobs with snapshots are kept (docs/epochs.md).
- Shows: A job grows into a cloud, and an outage takes its `run` and the registrar's disk. The operator restores a backup from before the `grow`. `stop east` exits with 0 and stops the machines that have the job's newest snapshot. `resume` can then only go back to home's copy. `drain` calls those nodes free too.
- Cause: Only the log says which nodes keep a job (`keeps`, in `crates/control/membership/src/registry.rs`). The agents know their shelves, and nothing asks them. Emptied registrars know of none either (read).
- Fix: None yet. Ask each node for its shelves before it is stopped, or have the manual say to `resume` every job first.
