# Ranks that were parted lose updates to an atomic counter in a file that they map afterwards

- Status: open
- Test: `tests/bugs/files/atomic-counter-in-a-mapped-file-loses-counts-after-a-move`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (neighbours that share memory through a file in the job's directory, and map it after a move)
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: two ranks counted 208 of 400, and the job exited with 0. If they map the file first, the move is refused.
- Cause: each node has its own pages, and changed bytes are merged at home.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Stopping at the second writable mapping would stop programs whose ranks write their own parts of one `numpy.memmap`, which is right today. Home could stop the job when a page's changed bytes were also changed by another node since they were read. That needs the twin's old bytes in each write, and was not tried.
