# A moved rank and a process on its first node wait for each other at the rank's named pipe

- Status: fixed
- Test: `tests/bugs/files/temporary/a-process-at-home-waits-for-good-at-a-moved-ranks-named-pipe`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a rank makes a named pipe in the job's directory, has opened both its ends, and a process on its node that is no part of the job uses it too)
- Promise: what a rank could rely on at home stays true after a move, or the move is refused, or the job is stopped with the cause
- Shows: the job script and the rank took turns at the pipe's ends. The move was done, and each then waited in `open` on its own node.
- Cause: a pipe follows the rank that has made it and opened both ends, whoever was at the other end.
- Found by: a fixer (a model), who read [the fix for a rank's own pipe](a-ranks-own-named-pipe-fails-the-job-after-a-move.md)

## The fix

For as long as a rank waits in `open` at its own pipe, its mount asks the console every 2 s. That opens each end without waiting, which has no effect unless a process of its host is at the pipe.
If one is, the job fails with the pipe's name. A pipe that was made in the cloud is treated alike. A user's `cat` ends the job only while a rank waits there too, when at home the two would have met.

A process that waits on another host than the console's is not found.

## Other ways

[Other ranks](a-move-parts-a-rank-from-the-neighbour-that-uses-its-named-pipe.md) are known by their ledgers. No other process leaves a trace, and Linux does not say who is at a pipe's other end. These were weighed, and none was built:

| Way | Why not |
|---|---|
| Count the rank's openings of each end | A request and its answer give equal counts, as a pipe to its own `gzip` does. And a script may first use the pipe after the move |
| Keep the pipe open on the first node, and stop the job when another process opens it | A user's `cat` would end a job that is well. The job may also have left that node |
| Let no pipe follow its rank | That brings back a failure in plain use |
