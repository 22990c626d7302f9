# Cloud agents that restart as a rollback begins cannot mount the job's files, so one lost node ends the job

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/agents-that-restart-as-a-node-is-lost-end-the-job`
- Rank: 2 (model-labelled)
- Group: restart
- Found by: a tester (a model)
- Kind: crash
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A safe snapshot outlives any two nodes, and a random third of a cloud 99 times in 100; a bad image is fetched again. An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101.
- Shows: rollbacks fail with "cannot mount it from home"; safe snapshot 4 is dropped; status 75, with only snapshot 2 kept
- The tester's cause: agent/src/job/mount.rs:270 unlinks the old mount keeper's socket before `Keeper::find` has connected. That keeper rebinds it (keeper/src/address.rs:64; traced), so new mounts get `EADDRINUSE`, or its `Quit`
- The tester's remedy: name each mount's socket uniquely; unlink only once its keeper has gone; never spend a snapshot on nodes' own failures
- Repeats at 953f10fe: 4 of 4; control right 2 of 2
- Cause: As the tester says.
- Fix: A new agent waits for each old mount's keeper to answer before it follows the log.
