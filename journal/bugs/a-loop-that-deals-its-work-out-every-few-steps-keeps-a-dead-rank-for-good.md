# A loop that deals its work out every few steps keeps a dead rank for good

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-loop-that-deals-its-work-out-every-few-steps-keeps-a-dead-rank-for-good`
- Rank: 2 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Promise: The world loses a dead rank at the next barrier that begins a step.
- Shows: A loop with one barrier and no messages asks for its size and rank in every fifth step. After a death a third of each step's files is missing until the end. No call fails, and the job gives 0.
- Cause: `Sites::judge_dead` in crates/library/mpi/src/elastic/sites.rs says `Keep` for a `Mixed` site until the rank has had an error, and it never has one.
  The fix of [its twin](a-second-loop-with-no-messages-keeps-a-dead-rank-for-good.md) fails the barrier only for `KeepInDoubt` (read).
- Repeats: 2 of 2 at 816ad26d; the control is right. 953f10fe is right too, so this is a regression.
- Fix: Once the program has asked for its size twice since the death with no error, such a barrier fails, and the next one drops the dead.
- Cost: under the default handler the job stops, unless it has `CAUSEWAY_ONE_BARRIER=1`. 953f10fe went on, but so it did where one call stands for several barriers of a step, with a wrong sum.
