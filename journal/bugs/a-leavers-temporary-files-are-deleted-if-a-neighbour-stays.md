# A moved leaver's temporary files are deleted undelivered if a rank of its host stays on the node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-leavers-temporary-files-are-deleted-if-a-neighbour-stays`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0, no word. The first node gets the stayer's result, and no node has the leaver's
- The tester's cause: `deliver` (`agent/src/job/temporary/deliveries.rs:47`) waits for the host's last rank, and then reads only the claims of copies that are still seated. The instance is discarded
- The tester's remedy: deliver by walking the instance, and discard only what was confirmed
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: names came only from the logged claims of the copies that the agent still listed
- Fix: the instance is walked, and holds its host's origin itself
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
