# A rollback takes back the user's `chmod` that shared or write-protected new output

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-takes-back-the-users-chmod-that-shared-or-protected-output`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: What another process made or changed stays, such as a `chmod`.
- Shows: After `chmod a-w` and `chmod g+r` on two finished outputs, a node is lost. Both end with the mode that the job gave them. Status 0, with no warning and no new snapshot.
- Cause: `closed` in crates/state/undo/src/inputs/own_names.rs looks only for a right to read that was taken away (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows on 953f10fe too.

## The fix

Refusing the rollback would stop a job for its archiver, and a new snapshot would only narrow the window. So the plan stores each such change, and the console makes it again when the replay has caught up or the job ends,
if the file then has the mode that the job had left. Sooner, `a-w` could keep the replay from writing. After the loss of an NFS client the ledgers cannot say which mode that was, and nothing is repeated.
