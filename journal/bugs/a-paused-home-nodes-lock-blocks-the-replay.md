# After a rollback, a lost home node's lock keeps the replay from the output that it had been appending to

- Status: open
- Test: `tests/bugs/rollback/a-paused-home-nodes-lock-blocks-the-replay`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a home node is paused). An NFS server also keeps a dead client's locks for a while, which was not tried
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: a rank locks an older file after the snapshot, as HDF5 does when it reopens one. Its node is paused, and the replay's lock fails with `EWOULDBLOCK`.
- Cause: the rollback changed the file in place, and nothing can take a lock from a process that does not run.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## A fix that was undone

A file that the job has changed, and that still has an exclusive `flock` or record lock when all other ranks have ended, gives its name to a copy, as a mapped file does. The old lock then guards nothing.
It costs a try of the lock for each changed file, and for a locked one a copy and its inode number. In five runs no file of a surviving node, at home or in a cloud, was still locked by then.

A reader's shared lock does not count, so a viewer is still named and waited for. A file with several names or another owner is left alone: its copy could fail, and would end a rollback that may never need the lock.
Waiting for the lock was not taken, since a paused node may never return. [A file that is only locked](a-paused-home-node-keeps-a-lock-file-from-the-replay.md) is still open.

It took any process's lock for the lost node's, and [lost an outsider's writes](a-rollback-takes-a-locked-file-from-under-another-writer.md). What is left to try is to journal the locks that ranks take.
