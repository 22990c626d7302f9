# A moved rank misses a later or newer file on its first node's own disk

- Status: open
- Test: `tests/bugs/moves/a-moved-rank-misses-a-later-or-newer-file-on-its-first-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a fixer (a model), as the rest of [another bug](a-moved-rank-misses-what-a-script-staged-on-its-nodes-own-disk.md)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A script stages a restart file on the first node's local disk after the rank has left, or the next node has an older file of that name and size. The rank goes on from the wrong day, and the job gives 0.
- Cause: The [inventory](../writes-to-a-nodes-own-disk.md#the-inventory) has only names and sizes, as of the last census there.

The same holds for a hidden name, and for one in a directory that both nodes have and that the walk has not reached.

## Why it is open

A fix is possible while the first node answers, and is not built. A second reader (a model) built the first two of these.

| Option | Why not |
|---|---|
| Compare sizes | Kept, since it costs nothing and stops no equal file. But a model's restart files all have one size |
| Compare times too | It ended the script's `newer` case, and not `later`. It also stopped `parted_ranks_keep_their_own_logs_and_share_inputs`, since a script that stages an input on every node gives each copy its own time. Taken out |
| Put digests into the inventory | Each move and snapshot would read the whole disk |
| Ask the first node at each use, with a digest if the times differ, as for temporary files | This would end both cases. It costs a round trip for each miss of a Python on a local disk, and opens that node's disks to a cloud's questions. Once the node is off, a namesake is again unknown |

The second reader found no short rule that ends it. Only the first node knows of a later file, so it must be asked. A drain or a loss, which is why ranks move, takes that node away,
and the rule then needs a second half: compare times, and stop the ordinary job above, or do not, and stay wrong.
