# A second loop with no messages keeps a dead rank for good, and its share is never done

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-second-loop-with-no-messages-keeps-a-dead-rank-for-good`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: The world loses a dead rank at the next barrier that begins a step. The manual excepts later loops, but not that their work is lost with no error.
- Shows: After a spin-up, each step deals six files out by rank and size. A third of each later step is missing, no call fails, and the job gives 0.
- Cause: `judge_dead` says `KeepInDoubt` until some survivor has an error, and none ever has (read).
- Repeats: 3 of 3 in a build with afb50396; the control is right. A build from before that series is right, as is 953f10fe.
- Fix: a barrier that keeps the dead in doubt fails on all survivors, and the next one drops them.
- Cost: under the default error handler such a job now stops at a death, unless it has `CAUSEWAY_ONE_BARRIER=1`. The library cannot tell it from [a first inner loop](a-death-renumbers-the-world-in-a-steps-first-inner-loop.md), where going on gives a wrong sum.
