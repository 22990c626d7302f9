# A child that takes over 120 s to reach `MPI_Init` fails its spawn and ends the job

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-child-that-is-slow-to-start-fails-its-spawn`
- Rank: 3 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: All of MPI 4.0 and 4.1 works under MPICH's ABI, in C, Fortran and mpi4py, at any thread level; absent extensions fail by name. A spawn into a silent cloud fails after 120 s, onto self-drained nodes after 240 s.
- Shows: With no fault, the job ends with `MPI_ERR_SPAWN`, since "its deadline of 120.0 s passed". No option or info key changes that.
- The tester's cause: control/membership/src/coordinator/spawn.rs:135 gives every spawn a fixed deadline, which counts the children's own set-up.
- The tester's remedy: Count only silence, as for the first ranks, or take the limit from an info key.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1

## The fix

- Cause: as the tester read.
- Fix: a spawn has no deadline. A child's exit or a lost node still fails it. The cost: no resize begins for as long as children start.
