# A rank that maps an unlinked file which its neighbour writes is moved alone, and never sees another write

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-moved-ranks-mapping-of-a-shared-unlinked-file-goes-stale`
- Rank: 2 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses. What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: the move is done. Rank 0 writes 2 and syncs; after a barrier and 2 s rank 1 still reads 1. Status 0.
- The tester's cause: crates/library/checkpoint/src/mappings.rs:144 makes any deleted read-only shared mapping a private copy. Only descriptors get `is_open_elsewhere`.
- The tester's remedy: treat every shared mapping of a nameless file as a holding, which ties its users or refuses.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The cause was that. Such a file now [ties its ranks, and travels once](../deleted-files-in-a-group.md).
