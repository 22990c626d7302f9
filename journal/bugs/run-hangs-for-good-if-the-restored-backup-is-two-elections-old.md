# `run` hangs for good, in silence, if the registrars' restored backup is two elections old

- Status: fixed
- Test: `tests/bugs/operations/daemons/run-hangs-for-good-if-the-restored-backup-is-two-elections-old`
- Rank: 2 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: If all disks are lost or set back, jobs end or are kept, and relays and agents refuse the log.
- Shows: After the documented repair the ranks are dead and the cluster works. `run` prints nothing, gathers no snapshot and never exits. With no election since the backup it exits with 75.
- The tester's cause: membership/src/requester.rs:102 closes the link to any leader of the same lineage with a lower term, for ever. Detached consoles, `attach` and `supply` share it (read).
- The tester's remedy: When only a lower term has answered for some seconds, take the log for set back.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Cause: as the tester said
- Fix: a command follows an earlier term once only that has led for 6 s and 20 links
- See also: [the design](../a-log-that-was-set-back.md)
