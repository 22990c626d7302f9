# A rollback takes back the user's `chmod` that shared or write-protected new output

- Status: open
- Test: `tests/bugs/undo/a-rollback-takes-back-the-users-chmod-that-shared-or-protected-output`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: What another process made or changed stays, such as a `chmod`.
- Shows: After `chmod a-w` and `chmod g+r` on two finished outputs, a node is lost. Both end with the mode that the job gave them. Status 0, with no warning and no new snapshot.
- Cause: `closed` in crates/state/undo/src/inputs/own_names.rs looks only for a right to read that was taken away (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows on 953f10fe too.
