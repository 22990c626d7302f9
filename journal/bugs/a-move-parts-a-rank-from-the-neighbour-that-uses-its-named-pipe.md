# A move parts a rank from the neighbour that uses its named pipe, and both wait for good

- Status: fixed
- Test: `tests/bugs/files/temporary/a-move-parts-a-rank-from-the-neighbour-that-uses-its-named-pipe`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), who read [the fix for a rank's own pipe](a-ranks-own-named-pipe-fails-the-job-after-a-move.md)
- Promise: what a rank could rely on at home stays true after a move, or the move is refused, or the job is stopped with the cause
- Shows: rank 1 made a pipe in the job's directory, and took turns with rank 0 at its ends. After it had moved, each waited in `open` on its own node.
- Cause: a pipe follows the rank that has made it and opened both ends, whoever was at the other end.

## The fix

A survey lists the named pipes that a rank has used, with its temporary files. One that still exists ties its maker to each neighbour that has opened it, so the move is refused and the job runs on.

- Cost: such ranks move only together, until the pipe is removed. If they do, the neighbour's next `open` fails the job by name, as before.
- Left: [a partner that is no rank](a-process-at-home-waits-for-good-at-a-moved-ranks-named-pipe.md).
