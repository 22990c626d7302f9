# A moved rank misses what its former neighbour writes on its node's own disk

- Status: open
- Test: `tests/bugs/moves/a-moved-rank-misses-what-its-former-neighbour-writes-on-its-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a tester (a model)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A rank leaves its node, and a neighbour then writes a restart file there. The first finds none, and the job gives 0.
- Cause: The write holds only the ranks that are still on the node.

## Why it is open

A stop at the write would catch any rank that writes a log there during a burst, and could not keep the job, since the write cannot be undone. The remedy is to tell the parted ranks such names, and to stop one that looks for any. That is not built. `--scratch` names the directory.
