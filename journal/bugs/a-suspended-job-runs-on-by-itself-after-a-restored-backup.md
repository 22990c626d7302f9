# A suspended job runs on by itself after the registrars are restored from a backup

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-suspended-job-runs-on-by-itself-after-a-restored-backup`
- Found by: a tester (a model)
- Promise: The old manual's `detached.md`: after `suspend` the job is left to its user.
- Cause: The restored log has the job running, and finds its console lost. The standby then found the suspension's directory in the default place, and resumed that.
- Fix: The standby bars the restart if the log lacks what the job's console last saved. A stop or a `cancel` that only the lost part of the log had, with no snapshot since the backup, is still not seen; `resume`'s checks hold then too.
