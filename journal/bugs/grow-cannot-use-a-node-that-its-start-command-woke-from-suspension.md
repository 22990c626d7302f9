# grow never uses a node that its stop command suspended and its start command resumed

- Status: fixed
- Test: `tests/bugs/operations/fleet/grow-cannot-use-a-node-that-its-start-command-woke-from-suspension`
- Rank: 2 (model-labelled)
- Kind: a refusal of what worked
- Takes: plain use (`stop` and `start` commands that hibernate or suspend a machine, as EC2, Google Cloud and libvirt offer)
- Regression: yes
- Promise: B1; the old manual's `nodes.md`, "Starting and stopping" (`grow` starts the nodes, waits, and plans with those that came)
- Shows: `stop east` succeeds. `grow` runs the start command, the agent answers at once, and `grow` exits with 3, "none of the nodes that were started came", and stops the node again. So no burst after the first can use the cloud. The release grows.
- Repeats: 3 of 3; the control (off and boot) is right in 3 of 3, and so is the release with the trigger.
- The tester's cause: crates/control/membership/src/power.rs and coordinator/draining.rs, `drain_of` (read). `Power::stopped` keeps the agent's incarnation, and an agent heard again with it is `Drain::ByStop`. Only `Undrain` clears that, and a start does not.
- The tester's idea for a fix: a granted `Switch::Start` removes its nodes from `stopped`. If a late stop is still feared, do so only once the start command has succeeded.
- Found by: the tester of the first fixes (a model)

## The fix

A granted start forgets the stop of each node that is silent at that moment. One that is heard before any start stays closed, since its stop may yet take effect.
Waiting for the start command's success would take another log record. Cost: a node that was only cut off when it was called stopped, and is still silent at the next start, is trusted again.
