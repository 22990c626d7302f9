# A job bursts again after a `shrink` that outlived a lost node

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-job-bursts-again-after-a-shrink-that-outlived-a-lost-node`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: An offer stands until `shrink`, through restarts and console changes; `--once` and `resume` leave none. `shrink`, `move`, `join` and `leave` fix the placement; `grow a,b,c` divides by ranks and exits with the highest status.
- Shows: `shrink` exits 0, but the offer stands; `supply` starts new machines and the job goes back.
- The tester's cause: membership/src/transit.rs:90 commits the move inside a rollback. offer.rs:166 and registry.rs:184 act only on `Event::Commit`, so the amendment is dropped (read).
- The tester's remedy: Derive offers and releases from the attempt's becoming decided, whichever event did it.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: The offer follows the attempt's becoming decided, by whichever event. See [the design](../last-copies-and-rentals.md).
