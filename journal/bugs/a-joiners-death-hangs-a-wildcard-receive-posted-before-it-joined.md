# A receive from any source that was posted before a join never fails when the joiner dies

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-joiners-death-hangs-a-wildcard-receive-posted-before-it-joined`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: E12, E11 (the old manual's `elastic.md`: receives from `MPI_ANY_SOURCE` that find nothing fail, on any communicator that held the dead rank)
- Shows: a master keeps one `MPI_Irecv` from any source open on the world. A joiner takes a task and is killed. Expected `MPIX_ERR_PROC_FAILED` from `MPI_Wait`. Got a wait without end, so the job never reaches the barrier that would drop the joiner.
- Repeats: 3 of 3; the control (the receive is posted after the join) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/engine.rs:186 (read). `fail_wildcard_receives` asks whether the communicator of the time of posting holds the dead member. The old world does not, although its receives match joiners' messages, as the manual says.
- The tester's idea for a fix: for a receive with the world's point context, ask the present world. `or_death` (point.rs) has the same test for a probe that another thread is waiting in.
- Found by: the elastic tester (a model)

## The fix

A wildcard receive or blocking probe on the world asks both the world of its posting and the present one. A joiner that dies before this rank has entered the new world is noticed as it enters.
