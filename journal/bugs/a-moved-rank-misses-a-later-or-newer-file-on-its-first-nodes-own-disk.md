# A moved rank misses a later or newer file on its first node's own disk

- Status: open
- Test: `tests/bugs/moves/a-moved-rank-misses-a-later-or-newer-file-on-its-first-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a fixer (a model), as the rest of [another bug](a-moved-rank-misses-what-a-script-staged-on-its-nodes-own-disk.md)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A script stages a restart file on the first node's local disk after the rank has left, or the next node has an older file of that name. The rank goes on from the wrong day, and the job gives 0.
- Cause: The [inventory](../writes-to-a-nodes-own-disk.md#the-inventory) has only names, as of the last census there.
