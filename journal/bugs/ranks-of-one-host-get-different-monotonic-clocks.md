# After a move or rollback, ranks that share memory have different monotonic clocks

- Status: fixed
- Test: `tests/bugs/migration/processes/ranks-of-one-host-get-different-monotonic-clocks`
- Rank: 1 (model-labelled)
- Group: namespaces
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: Monotonic clocks see a pause, and processor time goes on; no wait ends early, and no read or write is cut short. No move or rollback changes a rank's host: its name, id, local rank or `MPI_Comm_split_type`; `causeway_node` gives the present node. Ranks that share memory, signals or a written temporary file move and roll back together, with their bytes and addresses.
- Shows: a rank reads its neighbour's `CLOCK_MONOTONIC` stamp milliseconds before it was made, for good. Ages go negative, and events ordered by stamp swap. Unmoved, that never happens.
- The tester's cause: crates/library/checkpoint/restorer/namespaces.rs:164 sets each rank's own time namespace from its own stop and its own restorer's start.
- The tester's remedy: choose one offset for all of a host's ranks that arrive on a node.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: each rank's offset came from its own stop and start. They now agree on one stop, and the target on one start. See [settling together](../settling-together.md).
