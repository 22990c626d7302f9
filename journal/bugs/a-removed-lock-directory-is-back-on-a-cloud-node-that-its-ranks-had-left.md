# A removed lock directory is back on a cloud node that its ranks had left

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a lock directory on a cloud node that its ranks had left"
- Rank: 3 (model-labelled)
- Kind: wrong answer, and a hang for a program that waits for the lock
- Takes: three moves, the last of which parts a node's ranks
- Promise: The old manual's `moving.md` ("`rmdir` removes the directory on all their nodes")
- Shows: two ranks leave a cloud node while the first holds a `mkdir` lock, which it then drops. The second returns alone, and its `mkdir` fails, with status 0.
- Cause: (read) `rmdir` reaches the nodes that those ranks are on, [and their first](a-removed-lock-directory-is-back-for-a-neighbour-that-returns-alone.md), but no other that they have left.
- Regression: no.
- Found by: a tester (a model), with that bug

## The fix

An arriving rank lists the directories that its former neighbours have left on the node. At its first use of one it asks their nodes, under a claim on the name.
It removes the directory if its maker no longer has it. One that came as a copy goes only if none of those nodes has it, nor their first.

- Not chosen: to send each `rmdir` to the nodes that they have left. Those may be switched off, and come back.
- Cost: one round trip for each such directory that the rank uses.
- Left, by reading: a directory that a rank of another node with the same shared disk has left, and a copy on a node to which two neighbours return without its maker.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
