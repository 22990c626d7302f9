# `status` does not say that a finished job's machines were not stopped

- Status: fixed
- Test: `tests/bugs/operations/fleet/status-does-not-say-that-a-finished-jobs-machines-were-not-stopped`
- Rank: 2 (model-labelled)
- Group: rentals
- Found by: a tester (a model)
- Promise: `supply` stops its machines when the job ends. If it cannot, `status` says `NOT STOPPED` (the old manual's `offers.md`).
- Shows: The stop command fails once the job has ended. The machines run on, and neither `status` nor `status JOB` has the warning, with or without `--json`. Only `report JOB` does. `supply` has no standard error.
- Cause: `Status::gather`, in `crates/tools/cli/src/inspect/status.rs`, asks for the offers of live jobs only. So the two cases that the manual names, a shelved job and a cut at the job's end, cannot show either (read).
- Fix: the overview says which ended jobs have machines left. For those, and for a live job whose offer has ended, `status` shows the supplier's last three warnings. Its JSON has them as `unstopped`.
- What is left: a supplier that has died leaves no warning.
