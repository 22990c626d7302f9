# A cut-off node was thought to write during the replay

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-cut-off-node-writes-during-the-replay`
- Found by: a fixer (a model), from reading
- Shows: nothing. The script was right at once, since a keeper reads the journal's notice from the shared disk before each change. It stays as a test.
- Cause: the suspicion held only for [elastic jobs](a-cut-off-nodes-rank-rewrites-a-result-after-the-job-has-succeeded.md), which have no journal.
