# A job that spawns more often than a joiner needs to start cannot be joined

- Status: open
- Test: `tests/bugs/messages/a-job-that-spawns-in-each-step-cannot-be-joined`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Shows: every `join` is refused at once, naming the spawn.
- Cause: a spawn cannot pass a join that is being staged, since members would be seated out of order. So the join gives way.
- Found by: a reviewer (a model), as what the fix of [the stall](a-join-and-a-spawn-wait-for-each-other.md) left of the first script

## Why it is open

The join is refused at once, and the job runs on. Two fixes were worked out on paper, and neither was built.

| Option | What stands in its way |
|---|---|
| Hold the ranks in their barrier while joiners start | It helps only if no spawn lies between the join's start and that barrier. A step that computes and then spawns is still refused, and the job stands still for the joiners' whole set-up |
| Set the join aside while a spawn passes | The log must hold two attempts, which is a new format, and ranks and agents take attempts to be decided in order. The joiners' numbers must also leave a gap for the children, since members are seated in order |

The second is the real fix. It needs the simulator and the model check to draw it.
