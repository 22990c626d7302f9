# A cloud node that was switched off never joins a new set of registrars

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-node-that-was-off-never-joins-a-new-set-of-registrars`
- Rank: 3 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: epochs.md, "You want other registrars": with no job running, empty their state and start the new set
- Shows: A machine that went off under a job, long ended, boots afterwards. It refuses the new log for good, until its `bookmark` is deleted by hand. That row does not say so, and the machine was off.
- The tester's cause: membership/src/replica.rs:174 guards marks that membership-driver/src/follower.rs:77 inherits with no process left.
- The tester's remedy: Drop the marks of jobs that have no keeper or image on the node.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: as the tester said
- Fix: an agent that finds no process follows a new lineage, and shelves its images
- See also: [the design](../a-log-that-was-set-back.md)
