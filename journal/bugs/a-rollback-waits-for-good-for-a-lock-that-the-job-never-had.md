# A rollback waits for good for a lock that the job never had

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-waits-for-good-for-a-lock-that-the-job-never-had`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault (a home node dies or is paused), and a rank that tries a lock which another process keeps, or locks other bytes of that file
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: "the rollback waits for the lock on FILE, which the job had on home-1", for as long as the other process lives.
- Cause: a regression from [the fix for a paused writer](a-paused-home-nodes-lock-blocks-the-replay.md). A claim is written before its call, so a refused or waiting call left the same claim as a granted one. And a record lock was claimed for its whole file.
- Found by: a review tester (a model), whose script was lost. A fixer (a model) wrote this one from the title.

## The fix

A claim has its bytes, and [says whether the lock was taken already](../locks-of-lost-nodes.md#claims). No rollback waits for one that was. If a paused node did get such a lock in its last second, the replay waits or is refused
as the first run was, and `run` names the node.

Trusting only the locks that the keeper has seen held was not taken: HDF5 can open, write and be paused between two looks.

Each request for an exclusive lock after a snapshot now costs an open and a try for a shared lock, and each range of bytes a record of its own.
