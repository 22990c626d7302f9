# A removed lock directory is back on a cloud node that its ranks had left

- Status: open
- Test: `tests/bugs/moves/a-removed-lock-directory-is-back-on-a-cloud-node-that-its-ranks-had-left`
- Rank: 3 (model-labelled)
- Kind: wrong answer, and a hang for a program that waits for the lock
- Takes: three moves, the last of which parts a node's ranks
- Promise: docs/moving.md ("`rmdir` removes the directory on all their nodes")
- Shows: two ranks leave a cloud node while the first holds a `mkdir` lock, which it then drops. The second returns alone, and its `mkdir` fails, with status 0.
- Cause: (read) `rmdir` reaches the nodes that those ranks are on, [and their first](a-removed-lock-directory-is-back-for-a-neighbour-that-returns-alone.md), but no other that they have left.
- Regression: no.
- Found by: a tester (a model), with that bug

## Why it is open

No fix was tried. A rank has no list of the nodes that its neighbours have left, and no ticket for them. To try next: have an arriving rank ask about the directories that its absent neighbours have left there.
