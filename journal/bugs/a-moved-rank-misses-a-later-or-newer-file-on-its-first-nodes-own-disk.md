# A moved rank misses a later or newer file on its first node's own disk

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-misses-a-later-or-newer-file-on-its-first-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a fixer (a model), as the rest of [another bug](a-moved-rank-misses-what-a-script-staged-on-its-nodes-own-disk.md)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A script stages a restart file on the first node's local disk after the rank has left, or the next node has an older file of that name and size. The rank goes on from the wrong day, and the job gives 0.
- Cause: The [inventory](../writes-to-a-nodes-own-disk.md#the-inventory) has only names and sizes, as of the last census there.


## The fix

The rank [asks its first node](../writes-to-a-nodes-own-disk.md#asking-the-first-node), and is stopped. That leaves [a first node that is off](a-moved-rank-misses-a-later-file-once-its-first-node-is-off.md).

| Option | |
|---|---|
| Compare sizes | Kept, since it costs nothing and outlives the node. But a model's restart files all have one size |
| Compare times too | It ended the script's `newer` case, and not `later`. It also stopped `parted_ranks_keep_their_own_logs_and_share_inputs`, since a script that stages an input on every node gives each copy its own time. Taken out |
| Put digests into the inventory | Each move and snapshot would read the whole disk |
| Ask the first node at each use, with digests if the times differ | Chosen |
