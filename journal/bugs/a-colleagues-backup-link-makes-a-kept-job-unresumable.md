# A backup link to a colleague's log ends a job unwarned, and for good

- Status: fixed
- Test: `tests/bugs/security/users/a-colleagues-backup-link-makes-a-kept-job-unresumable`
- Rank: 3 (model-labelled)
- Group: commit
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: What would stop a rollback is announced within seconds, and a new snapshot follows. A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: no warning in 12 s; a loss gives 75. With the link removed, `resume` fails all the same, even with `--feed`
- The tester's cause: the audit plans no copies. crates/state/undo/src/rollback.rs:147 marks the journal disturbed before the copy fails, and renewal.rs:52 then wants a copy of every changed file
- The tester's remedy: check owners in the audit, and mark only at the first change
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: rights, owners and directories are checked before the first change, and by the audit, so a new snapshot follows. See [planned rollbacks](../planned-rollbacks.md).
