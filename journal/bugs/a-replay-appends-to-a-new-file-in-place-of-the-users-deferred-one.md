# A replay appends to a new file in place of the user's, which stays in `deferred-*`

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-appends-to-a-new-file-in-place-of-the-users-deferred-one`
- Rank: 1 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. Other processes' changes stay; a byte that no recorded call wrote rules the rollback out.
- Shows: the table lacks the user's part, with status 0. Only a last line names a hidden directory
- The tester's cause: crates/state/undo/src/clash.rs:241 lets a file wait if no answer was noted, and an open that may create notes none (inputs/walk.rs:35)
- The tester's remedy: return deferred files within the call that makes their directory; count a file that the job has changed as asked about
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a file that the job has changed cannot wait, so the audit asks for a snapshot, and a rollback before that is refused. See [planned rollbacks](../planned-rollbacks.md).
