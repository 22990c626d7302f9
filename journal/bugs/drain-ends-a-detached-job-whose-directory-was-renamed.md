# `drain` of the console's node ends a detached job whose directory was renamed

- Status: fixed
- Test: `tests/bugs/operations/fleet/drain-ends-a-detached-job-whose-directory-was-renamed`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A standby replaces a console with no output lost, and a drain costs a job nothing.
- The tester's cause: The spool is known by its path. `is_finished` (crates/tools/cli/src/run/spool.rs) takes any failure to open `input` for a finished job, so the standby that the log has just named exits with no word (`stand_by` in run/daemon.rs), and the old console has already given way (read).
- The tester's idea for a fix: Hold the spool's directory open and use it by descriptor. A standby that cannot reach it should not claim, and `drain` should then be pending.
The job's directory is renamed while it runs, which does not disturb it. `drain` of the console's node exits with 0. After 30 s the job ends with 1 and
"its `run` command stopped answering". `attach` cannot read its output.
It showed in 2 of 2 runs, and the control is right. The last release has it too.

## The fix

- Cause: as the tester read it. A lost console ended such a job in the same way.
- Fix: a console and its standbys hold the spool's directory open, and use it through that descriptor. A new console logs the spool's present path, and gives that to its standbys. A standby that cannot reach the spool, because it was deleted, does not claim the job, so `drain` is pending.
- Left: until the console changes, the log has the old path, and `attach` needs the new one, as in `causeway attach production/.causeway-job-*`.
- Cost: one descriptor.
