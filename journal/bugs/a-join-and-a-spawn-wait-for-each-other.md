# A join and a spawn wait for each other, so a job that spawns in each step stops until the deadline and can never grow

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-join-and-a-spawn-wait-for-each-other`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use
- Promise: B1, E7 (the old manual's `elastic.md`: "A resize and a spawn take turns"; the old manual's `epochs.md`: joiners are staged "while the job runs")
- Shows: each step of half a second spawns a helper, and a joiner needs a second to set up. Expected the join to be done. Got the whole job still until the join's deadline (30 s by default, and longer if the operator raises it), then a refusal, every time. Nothing is lost.
- Repeats: 3 of 3 runs, of three joins each; the control (no spawns) is right 3 of 3.
- The tester's cause: crates/control/membership/src/coordinator/spawn.rs:26 (read). A spawn waits while any attempt is open. The join's attempt waits for all ranks to gather in the barrier, which the spawning rank cannot reach. Only the deadline breaks the cycle.
- The tester's idea for a fix: let a spawn go ahead of a join or leave that has not gathered, keeping the staged joiners; or refuse at once, with the cause, when a first-world rank asks for a spawn. A leave can meet the same cycle. K24 is the like for `shrink`, by another mechanism.
- Found by: the elastic tester (a model)

## The fix

- Cause: as the tester read.
- Fix: a node refuses a join or leave as soon as one of its first-world ranks has an open spawn, and names that cause. The job runs on at once.
- Not taken: letting the spawn pass. The joiners have their member numbers by then, and would be seated out of order. That left [a job that spawns in each step](a-job-that-spawns-in-each-step-cannot-be-joined.md) unable to grow.
- The script took only a join that is done for right. It also takes a refusal that names the spawn, if no step was held up.
