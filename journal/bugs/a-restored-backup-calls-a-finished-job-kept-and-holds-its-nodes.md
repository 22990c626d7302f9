# After the registrars are restored, a job that has succeeded counts as kept, and its nodes cannot be drained

- Status: open
- Test: `tests/bugs/operations/daemons/a-restored-backup-calls-a-finished-job-kept-and-holds-its-nodes`
- Rank: 3 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: The old manual's `epochs.md`: "`status` shows a job that finished after the backup as `ended (1)`". The old manual's `nodes.md`: `drain` exits with 0 when no job holds the nodes.
- Shows: `status` gives 75 and advises `resume`, which finds nothing, and `drain` gives 4. A job that ran at the restore holds its nodes so too, even after it has been resumed and has succeeded.
- Cause: The rollback finds no image, and now shelves the job all the same. Its `keepers` last 72 hours, unless each such job is cancelled by its id. A resumption from a newer snapshot does not unshelve it, since `awaits` does not know that one (read).
- Repeats: 2 of 2 at 85f2a334; the control is right, and so is 953f10fe.

## Why it is still open

A resumption now frees the nodes, from whichever snapshot (read). For the job that has finished, these were weighed, and none was built:

| Option | Why not |
|---|---|
| Do not shelve a job whose holders all lack the image | A job that ran at the restore looks the same, and its nodes have newer images. They could then be switched off |
| Give the shelf up when no node reports any image | An agent with another state directory reports none either, and the job could then never be resumed |
| Let `drain` ask the node | `status`, `stop` and a node's own drain would still count the job as kept |

Next to try: a node counts as a keeper only while it is silent or lists the job. Agents can list their shelves (`NodeQuestion::Shelf`), but only commands ask them, and it is the registrars that count keepers and refuse a stop.
