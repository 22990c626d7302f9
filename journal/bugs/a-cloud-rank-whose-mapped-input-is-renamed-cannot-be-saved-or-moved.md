# A cloud rank whose mapped input is renamed cannot be saved or moved

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-cloud-rank-whose-mapped-input-is-renamed-cannot-be-saved-or-moved`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: Read-only shared mappings follow a rank.
- Shows: A cloud rank maps `table` and closes it. After `mv table table.old` at home, every snapshot and move is refused, since the file "still has another name". A home rank is not affected.
- Cause: The mount shows a file that home has renamed as deleted, and `renamed` in crates/state/mover/src/holders.rs then finds its new name (read).
- Repeats: 3 of 3 on a build from between 2071de38 and 0a27e7be; the control is right, and so are 85f2a334 and 953f10fe.

## The fix

The cause was right. The rank now seeks the file's number in the directory of its old name, and its image maps the name that it finds, as after a rename on its own node. The script also writes
the file afterwards, and the mapping shows that. To drop the refusal would have [frozen the mapping](a-shared-mapping-stops-showing-a-file-that-has-another-name.md) again.

The agent still refuses what the rank has not found, such as a temporary file. By reading, the one search for each lost name counts as a listing of the job's in a cloud, until the next snapshot.
