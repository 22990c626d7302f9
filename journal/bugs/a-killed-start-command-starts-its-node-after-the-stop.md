# A start script that is "killed" goes on in its child, and starts a node after `grow` has called it stopped

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-killed-start-command-starts-its-node-after-the-stop`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: an ordinary fault (the cloud's tool takes longer than `wait_seconds` or `--wait`)
- Promise: O12
- Shows: the start script calls a slow tool, as a script that calls a cloud's command line does. Expected: after `grow`, the node is off, or NOT STOPPED. Got: `"stopped_nodes":["east-0"]`, and 3 s later east-0 boots and runs on with no job.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/fleet/power.rs:162 kills only the script's own process, and the stop command is run while its children live (read).
- The tester's idea for a fix: run each command in a process group, and kill and await that. A `grow` that gets SIGTERM does the same, and so does a stop script that times out, whose child may then switch off a node that has been undrained.
- Found by: the operator tester (a model)

## The fix

- Cause: only the script's own process was killed, and a killed start was taken for one that had not happened.
- Fix: commands run in their own process group, which is killed whole. A node that has not come after a killed start still gets the stop command, and is reported NOT STOPPED.
- Cost: a command cannot read the terminal.
- Also: the group's kill alone passes the script, but a real cloud may have the request already.
