# After the upgrade, a job that 953f10fe kept succeeds when a stray `SIGTERM` cuts it short

- Status: fixed
- Test: `tests/bugs/sites/upgrades/a-job-that-the-last-release-kept-succeeds-when-a-stray-sigterm-cuts-it-short`
- Rank: 2 (model-labelled)
- Group: old-library
- Found by: a tester (a model)
- Promise: The old manual's `epochs.md`: a rank that ends in its handler for a stray `SIGTERM` counts as 143. CHANGELOG.md: "Jobs that 953f10fe has kept can be resumed".
- Shows: The job is suspended, upgraded and resumed. Its rank alone gets `SIGTERM`, and exits with 0 from its handler. `resume` exits with 0 and says nothing. It needs 953f10fe in `$OLD`.
- Cause: Only the library now tells of the handler, by `ToAgent::Sigterm`, and the one in an old image never does (read). So the fix of [the moved rank's case](a-moved-rank-that-exits-in-its-sigterm-handler-counts-as-a-success.md) misses these jobs. The same holds for every fix in the library, and neither the manual nor `resume` says so.
- Repeats: 3 of 3 at ed0d58b5, and the control is right. It is no regression: 953f10fe alone is wrong too.

## The fix

[Such a job is refused](a-job-of-protocol-6-runs-on-with-its-old-library.md). This script now holds the same claim for jobs that 6ecf0dcb kept.
