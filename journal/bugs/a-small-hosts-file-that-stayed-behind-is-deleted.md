# With `--ranks-per-host`, a temporary file that stayed behind in a move is deleted at the end

- Status: fixed
- Test: `tests/bugs/files/temporary/a-small-hosts-file-that-stayed-behind-is-deleted`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0, no word, and no node has what a command with its own environment wrote.
- The tester's cause: `deliver` (`agent/src/job/temporary/deliveries.rs:47`) covers only ranks that are seated on the node. The instance that they left is discarded with the store
- The tester's remedy: at the end walk every instance that a host has had, and discard only what is delivered or outdated
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: only an instance in which ranks had ended was delivered
- Fix: what a host leaves behind is delivered as its last rank leaves the node
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
