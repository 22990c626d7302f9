# A rollback sends a rank's datagrams again, and says nothing of it

- Status: open
- Test: `tests/bugs/rollback/a-rollback-repeats-a-datagram-with-no-word`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault, in a program that reports by UDP
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: the collector had the record twice, and the job exited with 0.
- Cause: the watch sees connections, but not `sendto` or `kill`.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Treating a datagram as a connection would leave a job that sends metrics at each step with no rollback at all, although UDP never promised to deliver once. Signals to other processes, and sockets with abstract names, are unseen in the same way.
