# A moved rank misses what an ended rank wrote on its node's own disk

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-misses-what-an-ended-rank-wrote-on-its-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a tester (a model)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A spawned rank writes a restart file there and ends. Its parent moves, finds none and begins afresh, and the job gives 0.
- Cause: The ledger ends with its rank. Neighbours get its records only from a census, and none came in between.
- Fix: Each such write also goes into a list on the node, which the census reads, so the move is refused. See [the design](../writes-to-a-nodes-own-disk.md#the-nodes-list).
