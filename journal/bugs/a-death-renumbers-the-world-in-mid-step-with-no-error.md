# Under `--elastic=2`, a death changes the world in mid-step, and a sum is wrong with no error

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-renumbers-the-world-in-mid-step-with-no-error`
- Rank: 1 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: An elastic world changes only in a world barrier, survivors in order and joiners last, and with `--elastic=N` only at every Nth. After a death, calls involving the dead fail, and the barrier gives all survivors the same world.
- Shows: Every call of the step succeeds, and its sum is 375500 for 500500. Status 0. Due: the allreduce fails, as it does if the rank dies a moment later.
- The tester's cause: mpi/src/elastic/barrier.rs:140 drops the dead and renumbers at any world barrier, without asking whether a step begins there.
- The tester's remedy: A mid-step barrier passes among the survivors but keeps the broken world, so that collective calls fail until the next step's head.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: the survivors vote on whether this barrier drops the dead. See [the decision](../late-errors-and-steps.md).
