# A file over 256 MiB that was finished before the move is removed from its first node

- Status: fixed
- Test: `tests/bugs/files/temporary/an-unchanged-large-file-is-deleted-from-the-first-node`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are. Moves and rollbacks replace or remove only the job's own temporary files.
- Shows: home's whole and current copy is removed, with status 0. The only one left is on a cloud node that is about to be switched off. Holes count towards the 256 MiB
- The tester's cause: `agent/src/job/temporary/deliveries.rs:172` sends a removal for each kept name, and never asks whether the first node's copy is current
- The tester's remedy: compare seals first, and send nothing for an unchanged file; set older versions aside, never remove them
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a file over the limit was never compared with the first node's, which was removed as outdated
- Fix: an equal file is not sent, there is no limit, and an outdated version is renamed, not removed
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
