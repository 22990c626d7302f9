# A write to a node's own disk costs the job its snapshots

- Status: fixed
- Test: `tests/bugs/files/temporary/a-write-to-a-nodes-own-disk-costs-the-job-its-snapshots`
- Rank: 2 (model-labelled)
- Group: own-disk
- Found by: a tester (a model)
- Promise: A protected job outlives the loss of a node.
- Shows: One rank writes a file on its node's own disk. The job then has no snapshot, so the loss of any node ends it.
- Cause: The refusal of moves was applied to snapshots too.

## The fix

The snapshot is taken, and [restores only where the file is](../writes-to-a-nodes-own-disk.md#snapshots).
