# A moved rank misses what an unseen command wrote on its node's own disk

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-misses-what-an-unseen-command-wrote-on-its-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a tester (a model)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A command that is statically linked, or that runs under `env -i`, writes a restart file there. Its rank moves, finds none and begins afresh, and the job gives 0.
- Cause: Only the library notes such a write, and the command does not load it.
- Fix: The keeper notes a watched rank's writes, and its commands'. [An unwatched one's](a-moved-rank-misses-what-an-unseen-command-wrote-before-it-was-watched.md) is still open. See [the design](../writes-to-a-nodes-own-disk.md#the-nodes-list).
