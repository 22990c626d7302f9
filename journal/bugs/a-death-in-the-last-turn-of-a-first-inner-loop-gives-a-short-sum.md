# A death in the last turn of a first inner loop gives a short sum

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-in-the-last-turn-of-a-first-inner-loop-gives-a-short-sum`
- Rank: 2 (model-labelled)
- Group: owed-failure
- Found by: a tester (a model)
- Promise: If the dead are dropped inside a step, and some survivor has had no error but a barrier's, the next collective call on the world fails.
- Shows: A program checks its sums and not its barriers. A rank dies in the last turn of a first inner loop, whose barrier fails. Another barrier follows the loop, and then `MPI_Allreduce` succeeds with 900 for 1200. The job gives 0.
- Cause: `Sites::judge_dead` in mpi/src/elastic/sites.rs takes a barrier that is first reached after an error for one of recovery, and gives `Dead::Drop`. It does so even if only a barrier has told of the death, so no failure is owed (read).
- Repeats: 3 of 3 at 40c9f99f; the control is right.
- Fix: Only a barrier that is known to begin a step drops the dead without doubt. At any other the failure is owed, unless all survivors have had an error that was no barrier's.
