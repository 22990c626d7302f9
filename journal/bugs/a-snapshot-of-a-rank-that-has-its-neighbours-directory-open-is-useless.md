# A safe snapshot cannot be restored if a rank has its neighbour's temporary directory open

- Status: fixed
- Test: `tests/bugs/files/temporary/a-snapshot-of-a-rank-that-has-its-neighbours-directory-open-is-useless`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. `snapshot` returns when it is safe and synced; one also follows each resize and rollback. Temporary files that a rank or command wrote follow it, with mode, times, attributes, holes, links and inode number.
- Shows: `snapshot` succeeds. After the loss every node says "it reads /tmp/..., which is missing or different on the target", and the job ends. Moving both ranks is refused too.
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs:176 carries a directory that a rank only reads if it is the working one. The target is checked before the maker's image brings it.
- The tester's remedy: carry open temporary directories as working ones are.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: each rank settled its temporary files alone. A reader now learns at the stop that a neighbour has written the file, and carries it too. See [settling together](../settling-together.md).
