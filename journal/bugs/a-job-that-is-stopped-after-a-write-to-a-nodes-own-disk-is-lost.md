# A job that is stopped after a write to a node's own disk is lost

- Status: fixed
- Test: `tests/bugs/files/temporary/a-job-that-is-stopped-after-a-write-to-a-nodes-own-disk-is-lost`
- Rank: 3 (model-labelled)
- Group: own-disk
- Found by: a tester (a model)
- Promise: A job that cannot go on is kept, and not killed.
- Shows: A rank writes on its node's own disk, and a former neighbour is stopped at that name before the next snapshot. The job "cannot be kept". Only 2 of 9 such stops kept theirs.
- Cause: The write counted as a deed that no option takes back, which forfeits every earlier snapshot.
- Fix: It is [an effect outside the job](../writes-to-a-nodes-own-disk.md#keeping-the-job), which `--may-repeat` with that directory allows.
