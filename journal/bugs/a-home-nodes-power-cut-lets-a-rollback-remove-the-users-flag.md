# On NFS, a home node's power cut lets the rollback remove the user's `STOP` flag

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-home-nodes-power-cut-lets-a-rollback-remove-the-users-flag`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out.
- Shows: a surviving rank had used that name since the snapshot. The flag goes to `undone-1` with a warning, and the job runs on. If a cloud node is lost, it stays.
- The tester's cause: one unsealed ledger makes the whole account `Partial` (crates/state/undo/src/account.rs), which turns off `is_others_flag` and makes every clash of names uncertain (clash.rs). An empty file has no checksum to object (read).
- The tester's remedy: send a name's ledger line before its call, and keep trust by name.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the lost node's ledger might have lacked the line for a flag of its own making, so no flag counted as another's
- Fix: on a network disk a writer syncs that line before its call, and its ledger's header says so. Each name that a journalled job makes there costs one more commit on the server
