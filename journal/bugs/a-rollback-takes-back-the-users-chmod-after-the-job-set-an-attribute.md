# A rollback takes back the user's `chmod` if the job had set any attribute of that file

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-takes-back-the-users-chmod-after-the-job-set-an-attribute`
- Rank: 2 (model-labelled)
- Group: own-names
- Found by: a tester (a model)
- Kind: security
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out.
- Shows: the job set only an extended attribute. The user's mode 600 is 644 again, with status 0 and no warning
- The tester's cause: crates/state/undo/src/touched.rs saves mode, owner and all attributes as one record, and attributes.rs `restore` puts all back
- The tester's remedy: record which attribute each call changes and to what; undo only that, and count another value as a clash
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

All attributes were put back together. A rollback is now refused if another process has taken away a right to read that the job's last call had left. See [the design](../gaps-in-the-rule-on-inputs.md#the-jobs-own-names).
