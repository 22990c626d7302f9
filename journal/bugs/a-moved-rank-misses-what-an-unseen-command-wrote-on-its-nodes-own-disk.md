# A moved rank misses what an unseen command wrote on its node's own disk

- Status: open
- Test: `tests/bugs/moves/a-moved-rank-misses-what-an-unseen-command-wrote-on-its-nodes-own-disk`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a tester (a model)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A command that is statically linked, or that runs under `env -i`, writes a restart file there. Its rank moves, finds none and begins afresh, and the job gives 0.
- Cause: Only the library notes such a write, and the command does not load it.

## Why it is open

The keeper could note it, but by default watches a home rank only from its first snapshot or move. An earlier write is then like [a script's](a-moved-rank-misses-what-a-script-staged-on-its-nodes-own-disk.md). To hold every rank that has run such a command would hold those that only call a tool. `--scratch` names the directory.
