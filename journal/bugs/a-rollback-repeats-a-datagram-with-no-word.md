# A rollback sends a rank's datagrams again, and says nothing of it

- Status: fixed
- Test: `tests/bugs/rollback/a-rollback-repeats-a-datagram-with-no-word`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault, in a program that reports by UDP
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: the collector had the record twice, and the job exited with 0.
- Cause: the watch sees connections, but not `sendto` or `kill`.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

`sendto` with an address counts as [a connection does](rollback-submits-the-next-job-twice.md): a new snapshot follows, and no rollback passes over it. Look-ups of names and the system's log do not count.
A job that opens a socket for a metric at each step therefore seldom has a rollback. One that keeps its socket open had no snapshots before either. [Other ways to send one](a-rollback-repeats-a-connected-sockets-datagram.md) are still unseen.
