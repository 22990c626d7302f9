# After a leave, mpi4py's `allreduce` on an older communicator fails on some ranks and hangs on another

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-hangs-mpi4pys-allreduce-on-an-older-communicator`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Promise: Later collective calls on a communicator that lost a member fail on all the others: free it and make it again. All of MPI works in mpi4py.
- Shows: Ranks 1 and 2 get the error and go to the world barrier. Rank 0 waits for good for rank 2. With `Allreduce` all three fail, and the job goes on.
- Cause: mpi4py reduces objects by sends and receives. mpi/src/elastic/stranded.rs works only while the world has a dead member, so not after a leave, nor once a barrier has dropped the dead (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.

## The fix

- Cause: as the tester read.
- Fix: waits ask on any communicator that has lost a member. A first attempt still hung, since it learnt which thread calls the barrier only after the loss.
