# Restoring the registrars from a backup after a power cut deletes a job's whole snapshot

- Status: fixed
- Test: `tests/bugs/operations/daemons/restoring-the-registrars-backup-after-an-outage-destroys-the-snapshot`
- Rank: 1 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: if all the registrars' disks are lost or set back, jobs with snapshots are kept (the old manual's `epochs.md`).
- Shows: every host loses power, and the registrar gets a log from two snapshots earlier. The operator deletes each `bookmark`, as the manual says. The agents delete all 18 files of the safe snapshot, the job fails, and `resume` says that it was not kept. With an empty log in place of the backup, `resume` works.
- Cause: (read) the restored log has the same job, alive and with an older snapshot. Agents follow it and discard the images that it does not list, since `shelve` in `crates/daemons/agent/src/agent.rs` keeps them only for a job that is absent or shelved. `snapshots_left` in `crates/daemons/console/src/kept/shelved.rs` also prefers the log's older version to the handover's newer one.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: an agent shelves its images if its first sight of the job lacks their snapshot, and `resume` prefers the console's record to a log that was set back. The script now names its flag as a feed, without which its control failed too
- See also: [the design](../a-log-that-was-set-back.md)
