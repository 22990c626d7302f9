# After a rollback, a lost home node's lock keeps the replay from the output that it had been appending to

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-paused-home-nodes-lock-blocks-the-replay`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a home node is paused). An NFS server also keeps a dead client's locks for a while, which was not tried
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: a rank locks an older file after the snapshot, as HDF5 does when it reopens one. Its node is paused, and the replay's lock fails with `EWOULDBLOCK`.
- Cause: the rollback changed the file in place, and nothing can take a lock from a process that does not run.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## A fix that was undone

A changed file that still had an exclusive lock when all other ranks had ended gave its name to a copy, as a mapped file does. That took any process's lock for the lost node's, and
[lost an outsider's writes](a-rollback-takes-a-locked-file-from-under-another-writer.md). Knowing the holder would not have saved a process that waits for the lock.

## The fix

The journal has each lock that a rank may hold. The rollback [names the file and the node, and waits](../locks-of-lost-nodes.md) until the lock has gone.

The script used to demand success while the node stayed paused, which only the copy could give. It now resumes the node if `run` says that it waits for both of that node's locks, and demands the same files and status.
