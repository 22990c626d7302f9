# A death still renumbers the world in mid-step if the program takes its size from a duplicate

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-renumbers-in-mid-step-a-program-that-sizes-a-duplicate`
- Rank: 1 (model-labelled)
- Group: steps
- Found by: a tester (a model)
- Promise: The world loses a dead rank at the next barrier that begins a step, and collective calls fail until then. If the program never asks for the world's size, a step begins at the first barrier that comes round again.
- Shows: Rank 3 is killed between a step's two barriers. The second drops it, and the step's sum is 900 for 1200, with no error and status 0.
- Cause: `Sites::drops_dead` in mpi/src/elastic/sites.rs says yes at every barrier until `MPI_Comm_size` has been called on the world's own handle. A size from a duplicate, a split or a group does not count (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.

## The fix

- Cause: as the tester read.
- Fix: a program that never asks the world loses its dead only where ranks may leave, at the first barrier that comes round again.
