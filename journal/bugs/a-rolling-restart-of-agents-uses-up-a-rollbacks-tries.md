# Agents that restart in turn during a rollback count as failed nodes, so the job drops a whole snapshot and ends

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-rolling-restart-of-agents-uses-up-a-rollbacks-tries`
- Rank: 3 (model-labelled)
- Group: restart
- Found by: a tester (a model)
- Kind: crash
- Trigger: unusual
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A silent node is given up after 3.5 + 1 s; losses within 3 s cost one rollback; a loss during one restarts it. An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101.
- Shows: one cloud node reboots. Three single restarts of home's agents drop safe snapshot 4; three more give status 75. Every image was whole
- The tester's cause: membership/src/participant/images.rs:185 reports "its agent restarted" as `Unrestorable`, which coordinator/rollbacks.rs:107 counts toward `FAILURES_MAX`
- The tester's remedy: treat a restart as a loss: begin afresh without counting it or blaming the node; give up a snapshot only for its images' faults
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: As the tester says.
- Fix: A restart begins the rollback afresh, and counts against nothing. See [the design](../endings.md).
