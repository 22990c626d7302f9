# If a job's spawned helpers spawn too, every join and leave stops the job until its deadline and is refused

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-job-whose-helpers-spawn-can-never-be-resized`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: plain use
- Promise: B1, E7 (the old manual's `elastic.md`: "If a rank asks for a spawn before all have gathered, a `join` or `leave` gives way and tries again")
- Shows: in each step of half a second rank 0 spawns a helper and waits for it, and the helper spawns one of its own. Expected the join to be done. Got the whole job still until the deadline (30 s by default), and then "ranks have not gathered", every time. `leave` is the same. Nothing is lost.
- Repeats: 2 of 2 runs, of three joins each; the control (the helper does not spawn) is right 2 of 2.
- The tester's cause: crates/control/membership/src/participant.rs, `review_attempt` (read). An attempt gives way only to the open spawns of seats in `WorldId(0)`. A child's spawn waits for the attempt, the attempt for the parent's barrier, and the parent for the child. It is `a-join-and-a-spawn-wait-for-each-other` one level down.
- The tester's idea for a fix: give way to any member's spawn. The first world must then owe the turn although none of its ranks spawned (`owes_turn` is set only in the caller), so put that in the notice.
- Found by: the core tester (a model)
- Regression: no. Release 0.4.0 and 3256a69 have it.

## The fix

- Cause: as the tester read.
- Fix: a join or leave gives way to any member's spawn that has waited 2 s for the ranks to gather. The notice now names the request that was pushed aside, so every rank of the first world knows that it owes a turn, whoever spawned.
- Not taken: giving way at once, or while joiners set up. A child that spawns often, and that nobody waits for, would then refuse every try.
- Cost: such a job stands still for up to 2 s, and then for its joiners' set-up.
