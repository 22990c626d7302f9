# A refused write to another user's file in /tmp counts as a change, and rules out the rollback

- Status: fixed
- Test: `tests/bugs/files/temporary/refused-write-to-another-users-file-in-tmp-rules-out-a-rollback`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a user other than root; a program tries a fixed name in /tmp that another user has taken, and goes on without it)
- Promise: R1; the old manual's `undo.md`, "What stops a rollback" (a temporary file that the job *changed*)
- Shows: each rank's open of /tmp/model.log fails with EACCES. A node is lost. Expected: a rollback. Got: "it changed "/tmp/model.log", a temporary file that no snapshot holds", which is untrue, and status 1. A home rank or a cloud rank alone is enough (seen once each).
- Repeats: 3 of 3 runs; the control (the name is free) is right in 3 of 3
- The tester's cause: crates/state/temporary/src/guard.rs:258 (`before_change`) marks the interval as irreversible before the call runs, without asking whether the user may change that file (read; the message agrees).
- The tester's idea for a fix: pass over a file that the user may not write, or may not remove, for a removal. The undo crate has the same mistake in its own code: see refused-call-on-a-colleagues-file-makes-the-rollback-fail and python-import-at-home-rules-out-a-rollback.
- Found by: the plain tester (a model)

## The fix

The cause was as read. The guard passes over a call on another user's temporary file if `access`, or the directory's sticky bit, says that it will be refused.
