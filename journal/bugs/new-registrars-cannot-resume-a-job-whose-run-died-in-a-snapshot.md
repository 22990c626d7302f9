# New registrars cannot resume a job whose `run` died in a snapshot

- Status: open
- Test: `tests/bugs/fleet/new-registrars-cannot-resume-a-job-whose-run-died-in-a-snapshot`
- Rank: 2 (model-labelled)
- Group: handover
- Found by: a tester (a model)
- Promise: A shelved job's images stay on its nodes through restarts of anything, and `resume JOB` gathers them. If the registrars' disks are lost, jobs with snapshots are kept (docs/recovery.md, docs/epochs.md).
- Shows: `run` dies while a snapshot's images are copied. That snapshot becomes safe, and the nodes drop the one before. Then the registrars are emptied. `resume` asks for the dropped snapshot and fails, though the newer one is whole on the shelves. The job is lost. After a restored backup the same was seen once as "its console left no record of snapshot 12".
- Cause: Without the log, `snapshots_left` in `crates/daemons/console/src/kept/shelved.rs` gives the handover's snapshots. `try_to_gather` retains those that the console had seen to be safe, so `--snapshot` cannot name the newer one either.
- Fix: None yet. Without the log, try a marked snapshot whose images are all on the shelves.
