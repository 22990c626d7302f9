# A job that spawns more often than a joiner needs to start cannot be joined

- Status: open
- Test: `tests/bugs/messages/a-job-that-spawns-in-each-step-cannot-be-joined`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Shows: every `join` is refused at once, naming the spawn.
- Cause: a spawn cannot pass a join that is being staged, since members would be seated out of order. So the join gives way.
- Found by: a reviewer (a model), as what the fix of [the stall](a-join-and-a-spawn-wait-for-each-other.md) left of the first script
