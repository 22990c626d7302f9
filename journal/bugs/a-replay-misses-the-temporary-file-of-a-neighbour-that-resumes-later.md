# A replay misses the temporary file of a neighbour that resumes later

- Status: fixed
- Test: `tests/bugs/files/temporary/a-replay-misses-the-temporary-file-of-a-neighbour-that-resumes-later`
- Rank: 2 (model-labelled)
- Kind: a silent wrong answer
- Takes: parted ranks that use one temporary name, a lost node, and no message between the snapshot and that use
- Promise: a rollback does not change the result; `unlink` removes a parted rank's file there as well (the old manual's `moving.md`)
- Shows: after a rollback rank 0 runs `rm -f` on rank 1's file before rank 1 has resumed. The file stays, with status 0.
- Found by: a fixer (a model), who was reading for the cause of another failure

## The fix

- Cause: the journal has a restored file as only placed, which binds no other rank, until its keeper takes it over. That happens at the rank's release, and each node releases its ranks in its own time.
- Fix: a keeper tells its agent of that takeover after a rollback. Until all have, the agent keeps other nodes' questions waiting.
- Not chosen: waiting until the rank has called its agent again. Its keeper may by then be waiting for the node that asks.
- Cost: one local request for each rank in a rollback.
- Not examined: whether a move has such a moment for a rank on a third node.
