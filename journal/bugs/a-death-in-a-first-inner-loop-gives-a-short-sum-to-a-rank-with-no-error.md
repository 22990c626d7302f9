# A death in a first inner loop gives a short sum to a rank that has had no error

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-in-a-first-inner-loop-gives-a-short-sum-to-a-rank-with-no-error`
- Rank: 2 (model-labelled)
- Group: steps
- Found by: a fixer (a model)
- Promise: The world loses a dead rank at the next barrier that begins a step, and collective calls fail until then.
- Shows: Only the dead rank's neighbour has an error. Rank 0 checks every call, and prints 900 for 1200. The job gives 0.
- Cause: In a loop that may lie inside a step, one survivor's error dropped the dead for all.
- Fix: A survivor that has had no error outvotes it. The barrier then fails on all, and the next one drops the dead. See [the options](../late-errors-and-steps.md#which-barrier-drops-the-dead).
