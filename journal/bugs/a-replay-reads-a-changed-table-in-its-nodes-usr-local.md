# A replay reads a changed table in its node's `/usr/local/share`

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-reads-a-changed-table-in-its-nodes-usr-local`
- Found by: a reader of the manual's limits (a model)
- Shows: the replay has the other bytes, with status 0.
- Cause: all of a node's `/usr` counted as its system, which may differ on the next node.
- Fix: that directory holds a site's own data, and counts like [the rest of a node's disk](a-replay-reads-a-changed-file-on-its-nodes-own-disk.md).
