# A job that spawns more often than a joiner needs to start cannot be joined

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-job-that-spawns-in-each-step-cannot-be-joined`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Shows: every `join` is refused at once, naming the spawn.
- Cause: a spawn cannot pass a join that is being staged, since members would be seated out of order. So the join gives way.
- Found by: a reviewer (a model), as what the fix of [the stall](a-join-and-a-spawn-wait-for-each-other.md) left of the first script

## The fix

The join still gives way, so no spawn waits for it. Two things then find it a gap, and the log is as it was.

- The command tries again, once the spawn has begun. Without that wait, a command near the registrars could push a far rank's spawn back for ever.
- A rank that saw a join or leave while it was in a spawn holds the world at the head of its next step. The barrier's ballot has a third word, by which any rank can have the vote repeated.
  It does so for up to 5 s until the next try begins, and then until that is offered or refused. A rank whose barrier does not suit the offer ends the hold. Each vote counts as a barrier does, so a death in the hold needs no new rule.

A leave had the same refusal, and has the same cure.

- Cost: such a job stands still for its joiners' set-up, at most until the deadline, and the command counts that in its stall. If the command has gone, the job stands still for 5 s, once.
  Each spawn before the head of the step can cost one more start of the joiners. Every elastic barrier carries 24 bytes in place of 16. Notices have a new flag and ranks a new stage, within the unreleased protocol.
- Tests: `elastic::a_job_that_spawns_twice_a_step_is_joined_and_left_from_afar`. Tried once each, at 80 ms with the spawner in a cloud: a joiner that crashes, a deadline that passes and a node that is lost in the hold. Each join was refused with its cause, and the job ran on.
- A wrong first version: the command said that the job had stood still for 0.11 s, after a hold of 4 s, since held ranks reported nothing.

| Not taken | Why |
|---|---|
| Hold the ranks for every join | It stops jobs that never spawn, and a step that computes and then spawns is still refused |
| Retry alone | A joiner needs longer than the gap between two spawns |
| Set the join aside while a spawn passes | The job would not stand still, but the log must hold two attempts, which is a new format, and the joiners' numbers must leave a gap for the children |
