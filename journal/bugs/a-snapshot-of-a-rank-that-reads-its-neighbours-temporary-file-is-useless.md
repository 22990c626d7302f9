# A safe snapshot cannot be restored if a rank has its neighbour's `mkstemp` file of over 1 MiB open to read

- Status: fixed
- Test: `tests/bugs/files/temporary/a-snapshot-of-a-rank-that-reads-its-neighbours-temporary-file-is-useless`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. `snapshot` returns when it is safe and synced; one also follows each resize and rollback. Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses.
- Shows: `snapshot` succeeds. After the loss every node says "it reads /tmp/..., which is missing or different on the target", and the job ends. Moving both is refused too. The same for any mode over 64 MiB.
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs:176 does not carry the file for its reader, and crates/state/mover/src/manifest.rs:225 does not know that the writer's image brings it.
- The tester's remedy: settle a company's temporary files together.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: each rank settled its temporary files alone. A reader now learns at the stop that a neighbour has written the file, and carries it too. See [settling together](../settling-together.md).
