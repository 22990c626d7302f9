# After a rollback, a paused node's shared lock makes the replay's exclusive one fail

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-paused-readers-lock-fails-the-replays-writer`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a home node is paused), and a file that the job reads and later rewrites, such as an HDF5 restart file
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: the writer's `flock` fails with `EWOULDBLOCK`, at home or in a cloud, and nothing says why.
- Cause: as for [an exclusive lock](a-paused-home-nodes-lock-blocks-the-replay.md).
- Found by: a fixer (a model), in mending that

## The fix

The job stops with the file's and the node's name before the program sees the error. [A rollback does not wait for readers](../locks-of-lost-nodes.md), and the script checks that too.
