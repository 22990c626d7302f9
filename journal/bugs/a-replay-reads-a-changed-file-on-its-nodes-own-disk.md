# A replay reads a changed file on its node's own disk

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-reads-a-changed-file-on-its-nodes-own-disk`
- Kind: wrong answer, status 0
- Takes: a lost node, after a home rank has read a file on a disk that only its node has. Since then the file has changed, or the rank's next node has another under that name
- Shows: the replay has the other bytes, with no warning
- Found by: a reader of the manual's limits (a model)
- Cause: the console judges [the read set](../validating-inputs.md), and cannot reach that disk. So such answers were not noted.

## The fix

They are noted, and the console leaves them alone. The replay's read set begins with them, so a second answer stops the job as for any input. That also covers a lost console's disk.
Times of change are compared only on one host, since copies never share one. An open file counts as opened at each snapshot and restore, since its reads are not seen.

| Other option | Why not |
|---|---|
| Ask the node before the rollback | It may be the one that is lost, and what matters is what the rank's next node has |
| Let every such look rule a rollback out | In a container all files are the node's own, so an ordinary job would need an option |

A node's `/usr` and `/lib` count no more than its `/etc`. Nodes of one cluster differ there, if only in the times of compiled Python files.
