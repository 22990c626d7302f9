# A detached job runs on by itself after `cancel --force`

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-detached-job-runs-on-by-itself-after-cancel-force`
- Found by: a tester (a model)
- Promise: The old manual's `detached.md`: after `cancel` the job is left to its user.
- Cause: For a job that is being kept, `cancel --force` only ends the wait for nodes, and sends no cancellation. So nothing barred the restart.
- Fix: It bars the restart first.
