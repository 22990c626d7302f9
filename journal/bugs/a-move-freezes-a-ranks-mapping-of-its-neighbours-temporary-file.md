# When two ranks move together, one's shared mapping of the other's `mkstemp` file is frozen for good

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-move-freezes-a-ranks-mapping-of-its-neighbours-temporary-file`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses. A moved job ends with the bits of an undisturbed run.
- Shows: rank 0 writes 2; after a barrier rank 1's mapping shows 1. Status 0. Also in a rollback, and for any mode over 64 MiB.
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs:176 does not carry the file for its reader, so inventory.rs:98 lists it and the mapping gets a separate, shipped copy.
- The tester's remedy: settle a company's temporary files together. Never let a copy stand for a shared mapping of a file that the job writes.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: each rank settled its temporary files alone. A reader now learns at the stop that a neighbour has written the file, and carries it too. See [settling together](../settling-together.md).
