# After a rollback, a paused home node still holds the lock on a file that its rank did not write

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-paused-home-node-keeps-a-lock-file-from-the-replay`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a home node is paused), and a lock file
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: the replay's `flock` fails with `EWOULDBLOCK`. One that waits would do so for as long as the node is paused.
- Cause: the journal knew only of changed files, and [of no locks](a-paused-home-nodes-lock-blocks-the-replay.md).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

The rollback [names the file and the node, and waits](../locks-of-lost-nodes.md). The script now kills the node once `run` has said so, and also demands that the job succeeds.
