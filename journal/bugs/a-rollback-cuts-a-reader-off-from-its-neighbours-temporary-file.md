# After a rollback, a rank that reads its neighbour's `mkstemp` file never sees another write

- Status: fixed
- Test: `tests/bugs/files/temporary/a-rollback-cuts-a-reader-off-from-its-neighbours-temporary-file`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: rank 0 writes 2; after a barrier rank 1's descriptor still reads 1. Status 0, and no word. With mode 644 it is right.
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs:176 takes a mode-600 file that a rank only reads for a key, which stays. So descriptors/saved.rs:430 gives the reader a nameless spare, if the writer has not yet put it back.
- The tester's remedy: settle a company's temporary files together, and place all before any rank opens one.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: each rank settled its temporary files alone. A reader now learns at the stop that a neighbour has written the file, and carries it too. See [settling together](../settling-together.md).
