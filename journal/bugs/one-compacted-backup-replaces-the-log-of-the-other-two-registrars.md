# One registrar's compacted backup replaces the current log of the other two

- Status: fixed
- Test: `tests/bugs/operations/daemons/one-compacted-backup-replaces-the-log-of-the-other-two-registrars`
- Rank: 2 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: A restarted registrar answers only once caught up, so a minority's lost or old disks forget no decision.
- Shows: All were once set back. Later one is restored from a backup of the history that was given up. Within seconds it leads: a running job and a confirmed drain are gone, and no daemon warns.
- The tester's cause: registrar/src/log.rs:62: `extends` is true for an empty range, so a log compacted past the others' commits agrees with all. A set-back keeps the lineage.
- The tester's remedy: Give each term a random id that the base keeps, and compare those.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: as the tester said
- Fix: logs that share no entry are compared by their jobs' ids, tokens and versions
- See also: [the design](../a-log-that-was-set-back.md)
