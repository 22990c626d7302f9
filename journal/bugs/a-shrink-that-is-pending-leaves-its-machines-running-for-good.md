# A `shrink` that is pending leaves its machines running for good

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-shrink-that-is-pending-leaves-its-machines-running-for-good`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: Refused (3): no epoch, ever. Pending (4): settles by itself, and `status JOB` tells how. `supply` starts what is lacking, and stops its machines when lost, unneeded for a minute, or the offer or job ends; the latest takes over.
- Shows: A short cut makes `shrink` exit 4. It settles and the job ends, but no stop is run and nothing says so.
- The tester's cause: membership/src/offer.rs:202 strikes the rentals off at the commit, for the command to stop. cli/src/resize.rs:89 stops them only if done (read).
- The tester's remedy: Keep each rental in the log until its stop is confirmed.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: A rental stays in the log until its stop is confirmed, so `supply` stops it. See [the design](../last-copies-and-rentals.md).
