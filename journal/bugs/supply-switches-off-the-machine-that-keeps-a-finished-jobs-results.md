# `supply` switches off the machine that alone has a finished job's results

- Status: fixed
- Test: `tests/bugs/operations/fleet/supply-switches-off-the-machine-that-keeps-a-finished-jobs-results`
- Rank: 1 (model-labelled)
- Group: last-copy
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are. Done (0): every rank has the epoch, and released nodes hold no process or unwritten file and may be switched off.
- Shows: The job exits 0 and names east-0 as the place. Seconds later `supply` stops that machine.
- The tester's cause: agent/src/job/temporary/deliveries.rs:154 keeps the file on the node, but membership/src/ownership.rs:33 does not count that as holding it (read).
- The tester's remedy: A node is held while it has the only copy of anything. Or bring the files home before a rented machine is stopped.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: Files past 256 MiB stayed on the node.
- Fix: They go home whatever their size, before the job ends. See [the design](../last-copies-and-rentals.md).
