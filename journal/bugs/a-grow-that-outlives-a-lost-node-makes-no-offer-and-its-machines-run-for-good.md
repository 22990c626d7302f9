# A `grow` that outlives a lost node makes no offer, and its machines run for good

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-grow-that-outlives-a-lost-node-makes-no-offer-and-its-machines-run-for-good`
- Rank: 1 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: An offer stands until `shrink`, through restarts and console changes; `--once` and `resume` leave none. `supply` starts what is lacking, and stops its machines when lost, unneeded for a minute, or the offer or job ends; the latest takes over. A move of 3 s or more in a job with snapshots outlives lost targets, lost sources and notices, keeping what has crossed.
- Shows: `grow` exits 0 and prints "the offer stands", but `status` has no offer and no `supply` runs. All four machines outlast the job.
- The tester's cause: membership/src/transit.rs:90 commits the move inside a rollback. registry.rs:184 and offer.rs:166 act only on `Event::Commit` (read).
- The tester's remedy: Derive offers and releases from the attempt's becoming decided, whichever event did it. Log a rental before its start.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: The offer follows the attempt's becoming decided, by whichever event. See [the design](../last-copies-and-rentals.md).
