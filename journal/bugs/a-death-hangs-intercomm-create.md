# MPI_Intercomm_create never returns if the other group has lost a member

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-hangs-intercomm-create`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: I3, E11, E12 (the old manual's `elastic.md`: operations that involve the dead rank fail)
- Shows: an elastic job splits its world in two and couples the halves over the world. Rank 3 is killed between the two calls. Expected the coupling to fail on all, and the next barrier to drop rank 3. Got an error on rank 2 only; ranks 0 and 1 wait for ever, although the bridge has lost a member.
- Repeats: 3 of 3; the control (the death comes before the split) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/construct.rs:254 and 308 (read). `link` returns at `check_whole` without a word to the other leader, which is alive, so the wait in `Introduction::swap` has nothing to end it.
- The tester's idea for a fix: have a leader whose group is broken send its error as its letter, or end the wait when the bridge loses a member. `MPI_Intercomm_create_from_groups` and `MPI_Comm_accept` use the same `link`.
- Found by: the elastic tester (a model)

## The fix

A leader whose group has lost a member sends its error in place of its introduction, and drops the other leader's letter whenever that comes, so that later calls on the bridge still pair.
Watching the bridge was rejected: the dead rank need not be in it, and one leader could fail while the other succeeded.
