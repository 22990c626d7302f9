# A spawned helper cannot leave MPI_Finalize while a join or leave is open, so a parent that waits for its end can never be resized

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-helper-cannot-leave-finalize-while-a-join-waits-for-its-parent`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use
- Promise: B1, E7 (the old manual's `elastic.md`: "Children that then finalise exit at once")
- Shows: in each step rank 0 spawns a helper, disconnects, and waits for a file that the helper makes after `MPI_Finalize`, as with a wrapper `tool; touch done`. Expected the join to be done. Got the whole job still until the deadline (30 s by default), and then "ranks have not gathered", every time. `leave` is the same. Nothing is lost.
- Repeats: 2 of 2 runs, of three joins each; the control (the file is made just before `MPI_Finalize`) is right 2 of 2.
- The tester's cause: crates/control/membership/src/coordinator/decide.rs, `next_of_life` (read). `Retire` is not proposed while any attempt is open, and `MPI_Finalize` returns only after it. The attempt waits for the parent's barrier, and the parent for the helper.
- The tester's idea for a fix: let an attempt that has not gathered give way to a finished world, as it does to a spawn; or retire the world beside it.
- Found by: the core tester (a model)
- Regression: no. Release 0.4.0 and 3256a69 have it.

## The fix

- Cause: as the tester read.
- Fix: a spawned world retires beside an undecided join or leave, which changes only the first world. That resize's epoch is then not the one after its base. So the account closes and reopens its phase, and the command restates its request in the job's history.
- Not taken: giving way to the finished world. Helpers that end without anybody waiting for them would then refuse joins that succeed now.
- Tests: also `elastic::a_spawned_world_ends_while_a_join_waits_for_its_parent`, which checks the history.
