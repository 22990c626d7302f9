# New registrars cannot resume a job whose `run` died in a snapshot

- Status: fixed
- Test: `tests/bugs/recovery/kept/new-registrars-cannot-resume-a-job-whose-run-died-in-a-snapshot`
- Rank: 2 (model-labelled)
- Group: handover
- Found by: a tester (a model)
- Promise: A shelved job's images stay on its nodes through restarts of anything, and `resume JOB` gathers them. If the registrars' disks are lost, jobs with snapshots are kept (the old manual's `recovery.md`, the old manual's `epochs.md`).
- Shows: `run` dies while a snapshot's images are copied. That snapshot becomes safe, and the nodes drop the one before. Then the registrars are emptied. `resume` asks for the dropped snapshot and fails, though the newer one is whole on the shelves. The job is lost. After a restored backup the same was seen once as "its console left no record of snapshot 12".
- Cause: Without the log, `snapshots_left` in `crates/daemons/console/src/kept/shelved.rs` gives the handover's snapshots. `try_to_gather` retains those that the console had seen to be safe, so `--snapshot` cannot name the newer one either.
- Fix: If the handover has a snapshot that was still being taken, `find_successor` asks the holders of the one before. A holder that has images of the new one and none of the old proves that the new one became safe, and `resume` then takes it. Nothing says whether its ranks were tied, so those of one node stay together.

It is not enough that the images are all on the shelves. A guard may have spoilt that snapshot because it would hold the harm, and nodes that died just then still have it.

Where no holder gives the proof, `resume` has only the snapshots that the console saw safe. That is so for a job's very first snapshot, and for one that shares no node with the one before, which leaves home's copy.
