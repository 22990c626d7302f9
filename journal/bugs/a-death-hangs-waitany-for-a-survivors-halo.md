# A death hangs `MPI_Waitany` for the halos of survivors that are in the barrier

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-hangs-waitany-for-a-survivors-halo`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Promise: After a death the job goes on, and the barrier gives all survivors the same world. A wait for a survivor's message fails once that survivor is in the world barrier without having sent it.
- Shows: Ranks 0 and 2 give the step up. Rank 1 waits for good for both of their halos. With `MPI_Waitall` the job goes on.
- Cause: `make_ready` in mpi/src/request.rs asks whether a receive is stranded only in a wait for all requests or for one, and never in a test (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It could not be tried at 953f10fe.

## The fix

- Cause: as the tester read.
- Fix: `MPI_Waitany` and `MPI_Waitsome` fail once all their requests are stranded. [A loop of tests](a-death-hangs-a-loop-of-tests-for-a-survivors-halo.md) still hangs.
