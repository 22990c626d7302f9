# `drain` calls the node on which the job's `run` is "free to switch off"

- Status: fixed
- Test: `tests/bugs/operations/fleet/drain-calls-the-node-of-run-free`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: plain use (packaging/slurm.sbatch always puts `run` on a node of the allocation)
- Promise: O10, O11 (the old manual's `nodes.md`: a job holds the node that has its console, and `drain` returns when the node may be switched off)
- Shows: `status --json` names home-0 as the job's `console`. Expected: `drain home-0` is refused or pending. Got: exit 0 and `free to switch off: home-0`. Switching it off ends the job: "its `run` command stopped answering". A `stop` command for home's nodes would do that by itself.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/run/tenure.rs:76 gives a foreground console a host name but no node, and `held_nodes` (crates/control/membership/src/ownership.rs:29) counts only the node (read).
- The tester's idea for a fix: let `run` find the agent on its machine, as `drain --self` does, and claim that node. `shrink JOB NODE`, `stop` and `drain --self` go by the same set.
- Found by: the operator tester (a model)

## The fix

- Cause: a foreground console had a host name and no node.
- Fix: agents list their machines' host names, and the leader gives the console that node, also if the agent comes later. `drain` is refused there.
- Also: the tester's way, by the agent's socket, finds only agents of the same user, and none that starts later. [Who holds a node](../who-holds-a-node.md) has the design.
