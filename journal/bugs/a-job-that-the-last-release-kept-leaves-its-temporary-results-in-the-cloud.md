# A job that 953f10fe kept fails at its end if a moved rank has a temporary file, and its first node keeps the stale version

- Status: fixed
- Test: `tests/bugs/sites/upgrades/a-job-that-the-last-release-kept-leaves-its-temporary-results-in-the-cloud`
- Rank: 2 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "Jobs that 953f10fe has kept can be resumed". The old manual's `moving.md`: files that are left at the end reach the first node.
- Shows: The job is suspended, upgraded, resumed and moved. It ends with 1: "the ticket for that node is lost". Suspended, shelved and detached jobs are alike. Needs 953f10fe in `$OLD`.
- Cause: That of `a-job-that-the-last-release-kept-silently-misses-its-staged-input`: `Origin::parse` cannot read the old record, whose `Directories` lack `stand_ins`. With only that mended, `Ticket::redeem` would refuse the old seal, and the files would stay behind with status 0 (read).
- Repeats: 2 of 2 at 85f2a334, and in ten jobs of another trial; the control is right, and so is 953f10fe alone.

## The fix

See [its twin](a-job-that-the-last-release-kept-silently-misses-its-staged-input.md).
