# A producer that removes an emptied directory of a feed stops a rollback half-way

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-removed-batch-directory-of-a-feed-breaks-the-rollback-half-way`
- Rank: 2 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75). A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: status 75 with "another process has removed its directory", and `history` is already cut
- The tester's cause: crates/state/undo/src/clash.rs:226 does not check that a name to be filled still has its directory, so restore.rs:274 finds out late
- The tester's remedy: make missing directories again, or refuse before the first change; check the whole plan in the audit too
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: rights, owners and directories are checked before the first change, and by the audit, so a new snapshot follows. See [planned rollbacks](../planned-rollbacks.md).
