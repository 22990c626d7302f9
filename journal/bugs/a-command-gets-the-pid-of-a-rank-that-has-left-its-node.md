# A command gets the pid of a rank that has left its node

- Status: open
- Test: `tests/bugs/moves/a-command-gets-the-pid-of-a-rank-that-has-left-its-node`
- Rank: 3 (model-labelled)
- Group: moved-ranks-view
- Found by: a fixer (a model), who tried [the limits of a move](../limits-of-a-move.md)
- Promise: Names made of a rank's host name and pid stay unique.
- Shows: The first node's counter comes round, and a command there overwrites the moved rank's `part.HOST.PID`, with status 0.
- Cause: The old copy is reaped, and nothing holds its number.

## Why it is open

One way was tried outside Causeway, in a pid namespace. An idle process joined the process group of a stand-in for the rank, which was then killed. With the counter set just before its number, 42, the next process
got 44. Once the holder had gone, it got 42. So a number can be held with no privilege.

It was not built in, since nothing could end the holder. A first node may leave the job and hear no more of it, so each moved rank would leave a process there for good, or until a batch system killed it. And a program
behind a wrapper script leads no group, so its number would stay free.
