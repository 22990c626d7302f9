# An agent with a cloud's credentials takes a home node's place by its name, and gets a job that was meant for home

- Status: fixed
- Test: `tests/bugs/security/clouds/cloud-agent-takes-the-place-of-a-home-node`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a host file whose names differ from the agents' by a DNS suffix or case, which the old manual's `commands.md` allows)
- Promise: S3, S5
- Shows: the host file says home-0.example.org, and home's agent is home-0. An agent with only east's agent.pem starts under the name home-0.example.org. Expected: the job runs at home, or the name is refused as ambiguous, as two equal names are. Got: it runs in east, with its environment and the job's directory, with status 0 and no word. East was never offered the job.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/control/placement/src/names.rs:40 lets an exact match in any domain win over a looser one at home, and an agent chooses its own name (read).
- The tester's idea for a fix: call matches in more than one domain ambiguous, or require DOMAIN/NODE for a node outside home. A cloud's agent with the very name also wins whenever home's node is down or not yet up, as under `--wait` in slurm.sbatch. `move`, `grow` and `drain` use the same function.
- Found by: the guards tester (a model)

## The fix

- Cause: an exact match in any domain won over a looser one at home.
- Fix: matches in two domains are ambiguous. A host file's bare names mean home, and `slurm.sbatch` writes its nodes' domain, so a node that is down or not yet up cannot be replaced either.
- Cost: a host file must write a cloud's node as `DOMAIN/NODE`.
- Also: a bare name on a command line may still mean a cloud's node, if home has no live one like it.
