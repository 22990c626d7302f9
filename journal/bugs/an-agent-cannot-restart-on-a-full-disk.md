# An agent that restarts while its disk is full exits, and its running ranks are lost

- Status: fixed
- Test: `tests/bugs/sites/disks/an-agent-cannot-restart-on-a-full-disk`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: crash
- Trigger: ordinary fault
- Promise: An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101.
- Shows: The agent exits with "cannot install the restorer: No space left on device". The node is given up, and the job fails with 1. With room it finishes.
- The tester's cause: At each start the agent writes a new copy of the restorer into `--state` before it finds its keepers, though an equal one is there (crates/daemons/agent/src/node.rs:84).
- The tester's remedy: Keep equal files. Take the running ranks over first, and let a failed write refuse only new work.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: An equal restorer is left in place.
