# A rollback forgets that the user removed a flag of the job's, which the job had already obeyed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-forgets-that-the-user-removed-the-jobs-flag`
- Rank: 1 (model-labelled)
- Group: own-names
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: the job made `RUNNING`, found it removed and stopped. The replay makes it again and runs on: another result, status 0, no warning
- The tester's cause: crates/state/access/src/read_set.rs:66: once the job has changed a name, no later answer about it counts. crates/state/undo/src/clash.rs:226 takes the removal for archiving
- The tester's remedy: hold each later answer against what the job's own calls left; a difference makes the name unsteady
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

No answer counted once the job had changed a name. Writers now note that they found it free, and the console holds that against the ledgers. See [the design](../gaps-in-the-rule-on-inputs.md#the-jobs-own-names).
