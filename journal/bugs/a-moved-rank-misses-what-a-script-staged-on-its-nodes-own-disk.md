# A moved rank misses what a script staged on its node's own disk

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-misses-what-a-script-staged-on-its-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a tester (a model), by reading
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A script stages a restart file on a node's local disk, which no option names. The rank moves, finds none and begins afresh, and the job gives 0.
- Cause: Only temporary directories are counted and guarded. Elsewhere a moved rank sees its new node's disk, or in a cloud the console's.
- Fix: The first node's [inventory](../writes-to-a-nodes-own-disk.md#the-inventory) travels with the rank, which is stopped at a name that it lacks. [A remainder](a-moved-rank-misses-a-later-or-newer-file-on-its-first-nodes-own-disk.md) is open.

## Why it was open

A refusal was built. It missed a first look after the move, and held ordinary programs. [The design](../writes-to-a-nodes-own-disk.md#what-a-script-has-staged) has that and the other options.
