# A moved rank misses what a script staged on its node's own disk

- Status: open
- Test: `tests/bugs/moves/a-moved-rank-misses-what-a-script-staged-on-its-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a tester (a model), by reading
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A script stages a restart file on a node's local disk, which no option names. The rank moves, finds none and begins afresh, and the job gives 0.
- Cause: Only temporary directories are counted and guarded. Elsewhere a moved rank sees its new node's disk, or in a cloud the console's.

## Why it is open

A refusal was built. It missed a first look after the move, and held ordinary programs. [The design](../writes-to-a-nodes-own-disk.md#what-a-script-has-staged) has that and the other options.
