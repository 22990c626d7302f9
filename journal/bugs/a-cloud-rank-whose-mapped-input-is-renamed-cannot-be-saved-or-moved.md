# A cloud rank whose mapped input is renamed cannot be saved or moved

- Status: open
- Test: `tests/bugs/moves/a-cloud-rank-whose-mapped-input-is-renamed-cannot-be-saved-or-moved`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: Read-only shared mappings follow a rank.
- Shows: A cloud rank maps `table` and closes it. After `mv table table.old` at home, every snapshot and move is refused, since the file "still has another name". A home rank is not affected.
- Cause: The mount shows a file that home has renamed as deleted, and `renamed` in crates/state/mover/src/holders.rs then finds its new name (read).
- Repeats: 3 of 3 on a build from between 2071de38 and 0a27e7be; the control is right, and so are 85f2a334 and 953f10fe.
