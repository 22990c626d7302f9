# A rollback silently loses what another process wrote into a file that the job made, read and removed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-loses-what-another-process-wrote-into-the-jobs-mailbox`
- Rank: 1 (model-labelled)
- Group: own-names
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out. A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: the job had read 3 observations. The replay reads 0, with status 0, and no copy is left
- The tester's cause: crates/state/access/src/read_set.rs:66 notes no answer about the job's own file, and crates/state/undo/src/clash.rs:108 checks only files that still exist
- The tester's remedy: when the job reads, cuts or removes its own file, compare its stamp with the ledger's, and mark it unsteady
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

Only files that still existed were checked. A writer now notes a file's size and stamp as the job removes or cuts it. See [the design](../gaps-in-the-rule-on-inputs.md#the-jobs-own-names).
