# After its agent restarts with emptied `--state`, a moved rank's temporary files are deleted undelivered

- Status: fixed
- Test: `tests/bugs/files/temporary/an-agent-with-emptied-state-deletes-temporary-results`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101. Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0 and no word. The first node has the version from before the move, and the final one is nowhere
- The tester's cause: `agent/src/job/temporary/deliveries.rs:102` takes the names from the claim log in the state directory, and a missing log reads as empty. The instance is then discarded
- The tester's remedy: deliver by walking the instance, keep its origin inside it, and discard only what was confirmed
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: names came only from the logged claims of the copies that the agent still listed
- Fix: the instance is walked, and holds its host's origin itself
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
