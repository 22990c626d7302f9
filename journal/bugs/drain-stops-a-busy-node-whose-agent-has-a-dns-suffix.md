# `drain` moves nothing and switches a busy machine off, if its agent's name has a DNS suffix that `names` lacks

- Status: fixed
- Test: `tests/bugs/operations/fleet/drain-stops-a-busy-node-whose-agent-has-a-dns-suffix`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: plain use (the unit's NAME is %H, which is a full name on many images; nodes.md asks for equal names, but nothing checks, and placement.md says that case and suffix may differ)
- Promise: O10, O11
- Shows: `names = "big-0"`, and the agent is big-0.cloud.internal and has a rank. Expected: `drain big-0` moves the rank or refuses. Got: exit 0, `stopped: big-0`, no resize, and the job fails with its node lost. With no `[nodes]` table the same command finds the agent and moves the rank.
- Repeats: 5 of 5 runs; the control shows it in 0 of 4
- The tester's cause: crates/tools/cli/src/fleet/file.rs:174 hashes each listed name into an id of its own, and fleet/names.rs:18 puts these beside the live nodes, where the exact match wins (crates/control/placement/src/names.rs:40). No job holds that id, and it never answers, so it is both "free" and "stopped" (read).
- The tester's idea for a fix: match listed names to live, silent and held nodes as other commands do, or refuse to stop a name that loosely matches one. `stop east` has the same mistake, and so has `grow`, which takes the agent that came and then stops the machine as unused.
- Found by: the operator tester (a model)

## The fix

- Cause: a listed name made a node of its own, beside its agent's.
- Fix: a listed machine stands for every agent of its domain whose name differs only by case or suffix. It is free if none is held, and stopped if none answers. `drain`, `undrain`, `stop`, `grow` and `shrink` all go by that.
- Also: a drain that is put on such a machine while no agent of it is known marks only the listed name. `grow` then does not start it, but an agent that something else boots is open.
