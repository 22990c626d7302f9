# A rollback makes output readable again that the user had made private

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-takes-back-the-users-chmod-of-new-output`
- Rank: 1 (model-labelled)
- Group: own-names
- Found by: a tester (a model)
- Kind: security
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out.
- Shows: a directory and a file made since the snapshot go from 700 and 600 back to 755 and 644. Status 0, no warning
- The tester's cause: crates/state/undo/src/clash.rs:226 compares no attributes of new files; restore.rs:168 takes them away and the replay makes others
- The tester's remedy: record the attributes that the job's calls left; give another's change to the replay's file, or count it as a clash
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

Nothing knew which mode the job had left. The ledgers now do, and a rollback is refused if another process has since taken away a right to read. See [the design](../gaps-in-the-rule-on-inputs.md#the-jobs-own-names).
