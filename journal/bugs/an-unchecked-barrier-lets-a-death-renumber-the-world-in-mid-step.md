# A death renumbers the world in mid-step again, if the program does not check its world barriers

- Status: fixed
- Test: `tests/bugs/mpi/elastic/an-unchecked-barrier-lets-a-death-renumber-the-world-in-mid-step`
- Rank: 2 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Promise: The world loses a dead rank at the next barrier that begins a step, and collective calls fail until then. The manual says "The world barrier does not fail", which had no exception at 953f10fe. It now adds one.
- Shows: A program with `MPI_ERRORS_RETURN` checks its sums and not its barriers. After a death in a step's first inner loop of barriers, `MPI_Allreduce` succeeds with 900 for 1200, and the job gives 0.
- Cause: Since 2cfd4385 a barrier that keeps the dead in doubt fails. That error sets `IS_TOLD`, so the next inner barrier drops them, and the step's sum no longer fails (read).
  The script of [the earlier bug](a-death-renumbers-the-world-in-a-steps-first-inner-loop.md) differs only in that it reads the barrier's code.
- Repeats: 2 of 2 at 816ad26d; the control is right. It shows at 953f10fe too, by the earlier bug's cause.
- Fix: If the dead are dropped in doubt, and some survivor has heard of them only from barriers, the next collective call on the world fails on all. See [the options](../late-errors-and-steps.md#which-barrier-drops-the-dead).
- Cost: a program that did read the barrier's code has one more failed call, however much later that comes. One that reads none, and adds up by sends and receives, is not helped.
