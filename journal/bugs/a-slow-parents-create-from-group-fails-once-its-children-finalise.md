# MPI_Comm_create_from_group fails on a slow parent, because its children have already finished

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-slow-parents-create-from-group-fails-once-its-children-finalise`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case
- Promise: I1
- Shows: in a job that is not elastic, a parent and two children make a communicator from their merged group, gather to the parent, and finalise. The parent is 3 s behind. Expected a sum of 3. Got "member m1 is no longer in the job", and status 76.
- Repeats: 3 of 3; the control (the children are the slower) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/construct.rs:141 (read). The call sends nothing, so the children pass it and the gather, and their world retires. `check_seated` then takes them for leavers, though their messages are all there. probe-of-a-finished-spawned-worker-kills-the-job is of the same family, in other code.
- The tester's idea for a fix: fail only for members that died, or left at a world barrier.
- Found by: the elastic tester (a model)

## The fix

The call asks for each member's fate, and not for its seat. A member that has finished has none, and causes no error.
