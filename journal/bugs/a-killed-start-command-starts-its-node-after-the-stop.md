# A start script that is "killed" goes on in its child, and starts a node after `grow` has called it stopped

- Status: open
- Test: `tests/bugs/operations/a-killed-start-command-starts-its-node-after-the-stop`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: an ordinary fault (the cloud's tool takes longer than `wait_seconds` or `--wait`)
- Promise: O12
- Shows: the start script calls a slow tool, as a script that calls a cloud's command line does. Expected: after `grow`, the node is off, or NOT STOPPED. Got: `"stopped_nodes":["east-0"]`, and 3 s later east-0 boots and runs on with no job.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/fleet/power.rs:162 kills only the script's own process, and the stop command is run while its children live (read).
- The tester's idea for a fix: run each command in a process group, and kill and await that. A `grow` that gets SIGTERM does the same, and so does a stop script that times out, whose child may then switch off a node that has been undrained.
- Found by: the operator tester (a model)
