# Parted neighbours that each rename equal bytes onto one temporary name stop the job

- Status: fixed
- Test: `tests/moves/sharing.txt`, "one cache that both fill with equal bytes"
- Rank: 2 (model-labelled)
- Found by: a tester (a model), beside [another bug](clearing-the-nodes-scratch-at-the-end-kills-a-job-that-has-grown.md)
- Promise: a running job grows and shrinks with no change to its code
- Shows: each rank fills a cache in `$TMPDIR` by way of `mkstemp` and `rename`. After a move the second was stopped.
- Cause: a name may have only one writer among parted neighbours, since a rank does not ask about its own files.

## The fix

The keeper compares the new file with the writer's, by digest and mode. If they agree and no process has either open for writing, the writer's file gets the new one's time, and the new one is recorded as a *replica* of it.
A replica is checked at each use, like a version that a mover has left. No image holds it, and its writer replaces it on arrival.

| Way | Why not |
|---|---|
| Let both be writers | Each would read its own file after the other had changed it |
| Make the last one the writer | The first may be renaming at that moment, with no question, and its ledger would make it a writer again at its next move |
| Leave the writer's time alone | An empty file that is renamed into place is often a heartbeat |

- Cost: one more round trip, and both files are read.
- Left: other bytes still stop the job, as does a look for the file before the rank has put its own there. So does a read after the rank has moved again, unless it has joined the writer.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
