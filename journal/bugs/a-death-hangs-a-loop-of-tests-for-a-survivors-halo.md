# A death hangs a loop of tests for the halos of survivors that are in the barrier

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-hangs-a-loop-of-tests-for-a-survivors-halo`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Promise: After a death the job goes on, and the barrier gives all survivors the same world.
- Shows: Ranks 0 and 2 give the step up. Rank 1 polls for good for their halos. With a wait of any kind the job goes on.
- Cause: Only waits ask whether a request is stranded. A program may test a receive and keep it open for the next step, so failing a test would cost a sound program its receive.
- Fix: Tests and probes ask too. They fail as a wait would once they have been hopeless for 10 s, with no gap over 3 s.
- Cost: in a step with a death, a rank that computes for 10 s while it polls for a rank in the barrier gets an error, and must post that receive again. A loop that sleeps over 3 s between tests still hangs.
- Not chosen, by reasoning alone: an error that leaves the request open. Programs take a failed request for complete, so its receive would swallow the next step's halo.
