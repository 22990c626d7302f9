# A read-only directory that a rank made in /tmp makes the rollback fail

- Status: fixed
- Test: `tests/bugs/files/temporary/read-only-directory-in-tmp-makes-a-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a user other than root; `cp -r` or `tar x` of a read-only tree into a temporary directory)
- Promise: R1, R12
- Shows: expected a rollback. Got "cannot take back /tmp/w0/f: Permission denied" three times on one node, and status 1, though another node was free. A directory made before the snapshot does no harm.
- Repeats: 3 of 3 runs; the control (mode 755) 0 of 3
- The tester's cause: crates/state/temporary/src/journal.rs, `remove`, does not make the parent writable first (as the other bug's README says).
- The tester's idea for a fix: add u+rwx to the job's own directories before emptying them.
- Found by: the clients tester (a model)

## The fix

- Cause: As the tester read it.
- Fix: A read-only directory of the user's is made writable for the moment of each removal, and of each placing.
- Cost: None.
