# A second machine that starts under a node's name runs its rank twice: the job exits with 0 and a wrong file, or hangs for good

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-second-machine-with-a-nodes-name-runs-its-rank-twice`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (for 5 s two agents have one name: a cloned image, a replacement that boots before the old machine is off, or `slurm.sbatch` on a node that runs the agent's unit). The manual says that names must be unique, and nothing enforces it
- Promise: V3, R1, R9, F6, E17
- Shows: a cloud rank appends 0 to 59 to its own file. Expected the newcomer refused, or a clean rollback. Got status 0 and "... 11 12 3 13 14 ...", or "0 1 2 2 3 3 4" in another run. More often the job hangs, still 25 s after the second machine has gone. `run` says only that the node "restarted", `status` names no clash, and `doctor` is all "ok". Only the relays' logs ask "do two hosts have that name?".
- Repeats: 3 of 3 runs (one wrong file, two hangs); the control is right in 2 of 2. An earlier form of the script gave a wrong file in 3 of 10 runs and a hang in 2. It is a race.
- The tester's cause: `forget_earlier_start` (crates/net/mesh/src/connect.rs:138) lets any other incarnation displace the present one, also one that was itself displaced, so the two take turns several times a second (seen in the logs). Each turn starts a rollback. Presumably both machines restore the rank and serve its writes under one node id (inferred).
- The tester's idea for a fix: order a node's incarnations in the log, and refuse a displaced one for good, so that it kills its ranks and says why. Better, refuse a newcomer from another address while the old agent still answers.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: a relay let any other start of an agent displace the one that it had.
- Fix: it refuses a newcomer while the present agent has been heard within 2 s. An agent that one relay has refused for 5 s exits with the cause, so it cannot wait for a relay's restart to get in.
- Cost: an agent whose machine lost power waits up to 2 s for its place.
- Also: if a relay starts during those 5 s, it may take the newcomer while another has the first. Both agents then exit, but until then both follow the log. Naming an incarnation in a rollback's restore would close that.
