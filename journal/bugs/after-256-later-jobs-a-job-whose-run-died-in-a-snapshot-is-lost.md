# After 256 later jobs, a job whose `run` died in a snapshot is lost

- Status: fixed
- Test: `tests/bugs/recovery/kept/after-256-later-jobs-a-job-whose-run-died-in-a-snapshot-is-lost`
- Rank: 1 (model-labelled)
- Group: forgotten-shelves
- Found by: a tester (a model)
- Promise: A job whose `run` is lost is shelved. Its nodes keep the images for 72 hours, and `resume JOB` gathers them (the old manual's `recovery.md`).
- Shows: `run` dies while a snapshot's images are copied. That snapshot becomes safe, and the nodes drop the one before. Then 256 other jobs end. `resume` asks for the dropped snapshot and fails, though the newer one is whole on the shelves.
- Cause: `Registry::archive`, in `crates/control/membership/src/registry.rs`, forgets a shelved job like any other. `resume` then knows only what the dead console knew, [as under new registrars](new-registrars-cannot-resume-a-job-whose-run-died-in-a-snapshot.md).
- Fix: the registrars [remember a shelved job](after-256-later-jobs-stop-switches-off-a-kept-jobs-machines.md), within the limits on that page.
