# After a rollback, a paused home node still holds the lock on a file that its rank did not write

- Status: open
- Test: `tests/bugs/rollback/a-paused-home-node-keeps-a-lock-file-from-the-replay`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a home node is paused), and a lock file
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: the replay's `flock` fails with `EWOULDBLOCK`. One that waits would do so for as long as the node is paused.
- Cause: the journal knows only of changed files, so [the fix for those](a-paused-home-nodes-lock-blocks-the-replay.md) does not find this one.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Giving the name to a copy is not safe here. A lock file is what other processes lock too, and the holder may be one of them. The watch would have to record each lock with its writer, so that a rollback knows that a lost rank holds it.
