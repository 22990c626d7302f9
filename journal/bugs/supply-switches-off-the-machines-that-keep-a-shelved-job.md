# `supply` switches off the machines that keep a shelved job

- Status: fixed
- Test: `tests/bugs/operations/fleet/supply-switches-off-the-machines-that-keep-a-shelved-job`
- Rank: 1 (model-labelled)
- Group: last-copy
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A lost `run` shelves the job; one that returns resumes it, unless its input is an open pipe. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: `status` says that the job is kept, and `supply` stops its cloud machines. `resume` starts from home's copy, from before the burst.
- The tester's cause: membership/src/offer.rs:153 ends the offer when the job closes, and ownership.rs:33 does not count shelved images as holding a node (read).
- The tester's remedy: A node is held while it has the only copy of anything. Gather the shelves home before any command stops their nodes.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: No stop is granted for a node with a shelf. `supply` gathers the job, and then stops it. See [the design](../last-copies-and-rentals.md).
