# After a death, causeway_pending succeeds on all ranks but shows a change to some and none to others

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-death-makes-causeway-pending-answer-differently`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: I9
- Shows: a leave is pending. Ranks 0 and 1 have their answer and rank 0 is killed, while rank 2's answer is on its way (a cut of a second holds it there). Expected one answer everywhere, or an error. Got `MPI_SUCCESS` on all, with flag 1 on ranks 0 and 1 and flag 0 on rank 2. So survivors take different branches: one hands state over and calls `causeway_adopt`, and the other goes on with its step.
- Repeats: 3 of 3 (a run makes up to five tries; single tries showed it 3 times in 4); the control (the same cut, no death) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/elastic/barrier.rs:68 and 83 (read). A rank that the census finds behind passes its barrier with `Ok(None)`, whatever offer the others were shown. That is harmless in a plain barrier, but `show_pending` (hand_over.rs) gives it to the program.
- The tester's idea for a fix: let the census carry the attempt that the furthest rank was shown, and keep the last offer so that it can be shown again (`causeway_adopt` then gives 0 everywhere); or return `MPIX_ERR_PROC_FAILED` from that call.
- Found by: the elastic tester (a model)

## The fix

The census carries the attempt that the furthest ranks agreed on, and a rank that is behind passes its barrier with that outcome. It has the offer, since nobody can have passed without its ballot.
The census is a maximum, so the attempt goes in one of two words by the barrier's parity. An error on the late ranks would still have parted them. Cost: 16 bytes in each census.
