# After the upgrade, a moved rank of a job that 953f10fe kept is told that a file of its first node is absent, and the job succeeds

- Status: fixed
- Test: `tests/bugs/sites/upgrades/a-job-that-the-last-release-kept-silently-misses-its-staged-input`
- Rank: 1 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "Jobs that 953f10fe has kept can be resumed". The old manual's `moving.md`: using a temporary file that stayed behind stops the job by name.
- Shows: 20 MB are staged in the first node's `/tmp`. The job is suspended, upgraded, resumed and moved. `access` says that the file is absent, and `resume` exits with 0. Needs 953f10fe in `$OLD`.
- Cause: `Directories` has a new field, `stand_ins`, marked `since_8`. A rank's ledger holds its `Origin`, with a ticket that has `Directories`, and `Origin::parse` decodes that as the present format. So the old record is dropped, and the guard knows no first node. The ticket's seal is a hash of the encoding, so `Ticket::redeem` would refuse the old one too (read).
- Repeats: 2 of 2 at 85f2a334; the control is right, and so is 953f10fe alone.

## The fix

Both causes were true. An `Origin` that does not decode is read as format 7, and a ticket's seal covers the old fields in their old order, followed by any stand-ins. `origin.rs` has a test that needs no old build.
