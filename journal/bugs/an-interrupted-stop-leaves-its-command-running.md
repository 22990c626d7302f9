# An interrupted `stop` or `drain` leaves its stop command running with no limit, and that later switches off a job's node

- Status: fixed
- Test: `tests/bugs/operations/fleet/an-interrupted-stop-leaves-its-command-running`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: No job takes a node that is being stopped, and `undrain` refuses it. A command that runs out of time is killed with its process group.
- The tester's cause: The command now leads its own process group (`run` in crates/tools/cli/src/fleet/power.rs), so Ctrl-C and `timeout` no longer reach it. Only `Group::drop` kills it, and `stop` and `drain` catch no signal (read), so they die without that.
- The tester's idea for a fix: Catch `SIGINT`, `SIGTERM` and `SIGHUP` while any start or stop command runs, and kill its group; or tie the group to a pipe that closes with `causeway`.
The stop script waits for its cloud. The operator interrupts `stop east`. The script goes on, long past `wait_seconds = 5`. After 30 s `undrain` succeeds, as its
refusal said it would, and `grow` uses the node. The script then switches it off, and the job fails.
It showed in 2 of 2 runs, and the control (`stop` times the command out itself) is right. The last release does not have it: there the signal ends the script too.

## The fix

- Cause: as the tester read it. Only `causeway` itself held the command's time limit and knew its process group.
- Fix: each start or stop command has a watchdog (crates/tools/cli/src/fleet/watchdog.rs), a second process in a group of its own. It kills the command's group when its pipe from `causeway` closes, or at the limit.
- Weighed: catching signals misses `SIGKILL`, a panic and Ctrl-Z. `PR_SET_PDEATHSIG` reaches only the script, and not the cloud's client that it runs. A watchdog that leads the command's group loses a command such as `timeout`, which makes a group for itself.
- Cost: one more process while a command runs.
- Left: `causeway` may be killed in the microseconds between the command's start and the write that names its group.
- Other tests: `a-killed-or-suspended-stop-leaves-its-command-running`.
