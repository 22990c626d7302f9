# An interrupted `grow` leaves its machines running for good

- Status: fixed
- Test: `tests/bugs/operations/fleet/an-interrupted-grow-leaves-its-machines-running-for-good`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: `grow` starts only nodes that it plans to use, and stops those unheld, even if interrupted. `supply` starts what is lacking, and stops its machines when lost, unneeded for a minute, or the offer or job ends; the latest takes over.
- Shows: `grow` gets SIGTERM while the ranks cross. The move completes, but no `supply` runs, and the machines outlast the job.
- The tester's cause: cli/src/resize.rs:109 leaves a `supply` only if it has seen the commit; the nodes are held, so it stops none (read).
- The tester's remedy: Log the rentals and leave the `supply` before the first start.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: `grow` logs its rentals and leaves `supply` running before the first start. See [the design](../last-copies-and-rentals.md).
