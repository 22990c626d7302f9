# A death still hangs mpi4py's `allreduce` if the object is long, in a send to a survivor

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-hangs-a-long-send-to-a-survivor`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Promise: After a death, collective calls on a communicator that held the dead rank fail, and the barrier gives all survivors the same world. All of MPI works in mpi4py.
- Shows: Rank 0 gets class 101 and goes to the barrier. Rank 2 stays for good in its send of 360 kB to rank 0.
- Cause: mpi/src/elastic/stranded.rs ends only receives and probes. A send that needs its receive is never ended (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.

## The fix

- Cause: as the tester read.
- Fix: a send whose receiver is in the barrier is taken back, and fails unless a receive has it. `tests/mpi/programs/stranded.c` tries each kind of wait.
