# An unlinked file that two ranks share splits into private copies, if each has opened it twice

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-shared-unlinked-file-that-is-open-twice-splits`
- Rank: 2 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses. What cannot move (sockets, devices, record locks, debuggers, lesser processors, too little memory) is refused by name; `grow` plans around it.
- Shows: both append a synced record, and each reads only its own. Status 0. A rollback does the same, on one node.
- The tester's cause: crates/library/checkpoint/src/descriptors/probing.rs:66: a lease cannot tell when the process has two openings, and "cannot tell" counts as not shared.
- The tester's remedy: have the agent list the holders of deleted files, as it does of segments.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The cause was that. Such a file now [ties its ranks, and travels once](../deleted-files-in-a-group.md).
