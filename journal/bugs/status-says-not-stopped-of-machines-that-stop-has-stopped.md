# `status` says `NOT STOPPED` of machines that `stop` has stopped

- Status: fixed
- Test: `tests/bugs/operations/fleet/status-says-not-stopped-of-machines-that-stop-has-stopped`
- Rank: 3 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Promise: `status` says `NOT STOPPED` if `supply` cannot stop a job's machines (the old manual's `offers.md`).
- Shows: The token in the environment of `supply` has expired, so its stops fail. The operator runs `causeway stop east` with a new token, which succeeds. `status` goes on saying that the machines may still cost money.
- Cause: Only a supplier's or a resize's stop strikes a machine off an offer, and `stop_named` does not. Since cc5be74d `status` shows the warning while the offer has machines, and the registrars keep such a job until 512 others like it have ended. A new `causeway supply JOB` would clear it (read).
- Repeats: at 2a7cea20. Before cc5be74d `status` had no such warning for an ended job.
- Fix: `stop` strikes the machines that it has stopped off each offer that has ended in their domain. An offer that stands is left to its supplier, which may have rented one anew.
