# A detached job hangs for good if its console is paused as a cloud node begins to mount its files

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-detached-job-never-starts-if-its-console-is-paused-as-a-cloud-rank-begins`
- Rank: 2 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: A console silent for 3 s is replaced: with no mounts nothing is lost or repeated; otherwise the job rolls back. Once any fault ends, the job goes on and can be resized.
- Shows: `run --detach` gives 0, and a standby takes over. A minute after the pause, `status` says "running", the cloud's rank has not started, and nothing is said.
- The tester's cause: agent/src/job/mount/service.rs:22 connects the mount to the console of that moment, and never follows a change. That console had not noted the session, so its successor ends nothing (read).
- The tester's remedy: End each of the mount's streams when the log names another console.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The agent ends the mount's streams when the log names another console, and the mount asks again.
