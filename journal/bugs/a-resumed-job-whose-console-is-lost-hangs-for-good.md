# One lost node hangs a job that was resumed detached for good, with its directory spent

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-resumed-job-whose-console-is-lost-hangs-for-good`
- Rank: 1 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A console silent for 3 s is replaced: with no mounts nothing is lost or repeated; otherwise the job rolls back. A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: The console's node is lost before the first new snapshot. A standby takes over, and the rollback never ends (watched for 300 s).
- Cause: Only the first console supplies the directory's images (console/src/kept.rs:122, start.rs:50). No node counts as a holder (membership/src/keeping.rs:139), and the ticket is withdrawn.
- The tester's remedy: Have every console open the directory until a newer snapshot is safe, and keep the job in it if it cannot go on.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: every console opens the directory while the job has its snapshot. See [the console's record](../the-consoles-record.md)
