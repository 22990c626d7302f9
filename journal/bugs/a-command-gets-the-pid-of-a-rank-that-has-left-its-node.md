# A command gets the pid of a rank that has left its node

- Status: open
- Test: `tests/bugs/migration/processes/a-command-gets-the-pid-of-a-rank-that-has-left-its-node`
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

## Why no default can end it

A host is a node by default, so a rank has its node's name, and it keeps that name and its pid for life. Once it has left, the pair stays unique only if one of these holds.

| The pair is unique if | Why that fails |
|---|---|
| Something holds the number on the first node | A node that is released runs nothing of Causeway's, and one that reboots counts from 1 again. A holder would serve only until then, and a rank can know neither |
| The node's kernel never gives that number | It skips only those below 300, after its first wrap and until it reboots, which is too few for a cluster's ranks. One above its `pid_max` needs a pid namespace for each rank from its start, with a limit of its own, which Linux has only since 6.14. The node's own tools would then know the rank by another pid |
| The job is stopped when another process gets it | A released node tells nobody. And the stranger's `open` of the name is no call of the job's, so no keeper sees it |
| The move is refused | Any rank that has read its pid and its host's name may make such a name, and nothing shows whether it has. `MPI_Get_processor_name` and a pid in a log are ordinary |
| No other process has the rank's host name | This works, but the program then sees another name than under stock MPI, and must not share a machine with its neighbours |

So the last is an option. With `--ranks-per-host 1` the same script was right (one run): the rank wrote `part.home-0-h0.21`, and the command `part.home-0.21`.
