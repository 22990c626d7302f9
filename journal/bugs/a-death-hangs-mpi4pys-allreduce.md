# A death hangs mpi4py's `allreduce`, and with it the elastic job, for good

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-hangs-mpi4pys-allreduce`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: After a death, calls involving the dead fail, and the barrier gives all survivors the same world. Mismatched counts give an error; after a member dies or leaves, later calls on its communicators fail on all others. All of MPI 4.0 and 4.1 works under MPICH's ABI, in C, Fortran and mpi4py, at any thread level; absent extensions fail by name.
- Shows: Ranks 1 and 2 get class 101 and go to the barrier. Rank 0 stays in `allreduce`. With `Allreduce` the job goes on.
- The tester's cause: mpi4py reduces objects by sends and receives. mpi/src/engine.rs:185 fails only wildcard receives, so one from a survivor that has given the step up never ends. Rings and pipelines hang alike (read).
- The tester's remedy: On a communicator with a dead member, fail a receive whose source waits in the world barrier and has nothing more for it.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: after a death a waiting rank asks its source, and fails once that is in the world barrier.
