# Emptying an agent's `--state` deletes a running rank's temporary files, if its node lacked `$TMPDIR`

- Status: fixed
- Test: `tests/bugs/files/temporary/an-agent-with-emptied-state-takes-a-running-ranks-tmpdir`
- Rank: 1 (model-labelled)
- Group: scratch
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101. Temporary files that a rank or command wrote follow it, with mode, times, attributes, holes, links and inode number.
- Shows: the rank's own restart file looks absent, and the job ends with 0
- The tester's cause: a missing scratch directory is backed by `view-N/` in the state directory (`files/src/remote/namespace.rs:78`)
- The tester's remedy: back it in the node's `/var/tmp`, beside the other instances; stop a rank whose directory has been removed
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a missing scratch directory lay in the view's folder in the agent's state
- Fix: it lies in the job's store in `/var/tmp`. It stays if it holds files, and `run` says where
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
