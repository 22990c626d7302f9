# A moved rank misses what its former neighbour writes on its node's own disk

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-misses-what-its-former-neighbour-writes-on-its-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a tester (a model)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A rank leaves its node, and a neighbour then writes a restart file there. The first finds none, and the job gives 0.
- Cause: The write holds only the ranks that are still on the node.
- Fix: The write waits until the host's other nodes have its name, and a rank that uses the name there is stopped. See [the design](../writes-to-a-nodes-own-disk.md#the-nodes-list).
