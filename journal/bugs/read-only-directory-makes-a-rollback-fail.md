# A directory that the job made read-only makes the rollback fail half-way

- Status: fixed
- Test: `tests/bugs/security/users/read-only-directory-makes-a-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1, R12 (names and modes that the job changed are restored); the old manual's `undo.md` also says that a stopped rollback leaves the files as the ranks left them
- Shows: after a snapshot the job writes `step-1/result` and sets the directory to 555, as `chmod -R a-w`, or `cp -r` and `tar x` of a read-only tree do. A node is lost. Expected: a rollback. Got: "its files cannot be taken back: cannot set aside step-1/result: Permission denied", and status 1. It takes a user other than root; the script drops root's override from `run`.
- Repeats: 3 of 3 runs; the control (mode 755) is right in 3 of 3. `chmod u+w old; write; chmod a-w old` on an older directory fails alike.
- The tester's cause: crates/state/undo/src/restore.rs:87 and `fill` at :284 (read). Names are cleared and filled without first making their directories writable, and a directory gets its old mode before its files come back. Files do get this care, at :170. The tests run as root.
- The tester's idea for a fix: add u+rwx to every recorded directory first, and set the old modes last, deepest first, as checkpoint's `finish_directory` does. state/temporary/src/journal.rs `remove` has the same gap.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. The rollback first opens each of the user's own directories that it must change, and sets the modes last, the deepest first.
