# A detached job runs on by itself after its user's `resume` was refused

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-detached-job-runs-on-by-itself-after-its-users-resume`
- Found by: a tester (a model)
- Promise: The old manual's `detached.md`: after your own `resume` the job is left to you.
- Cause: `resume` barred the restart only if it had to gather the job.
- Fix: It also does so for a directory that it could open.
