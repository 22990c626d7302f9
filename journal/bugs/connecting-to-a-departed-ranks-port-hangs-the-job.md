# A connect to the closed port of a rank that left before the caller started waits out its time, and then the job never ends

- Status: fixed
- Test: `tests/bugs/mpi/calls/connecting-to-a-departed-ranks-port-hangs-the-job`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use
- Promise: I8, O1
- Shows: a spawned server closes its port and ends. A client that is spawned afterwards connects to the old name. Expected an error at once, and status 0. Got the error only at the time-out (10 s here, 180 s by default), and then all ranks stay in `MPI_Finalize` for ever.
- Repeats: 3 of 3; the control (the client is spawned before the server) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/dynamic/port.rs:134-146 (read). A rank knows only of members that went during its own life (`Common::closed`). An older one passes for seated, so the knock and the refusal go to nobody, are never confirmed, and `is_flushed` (delivery.rs:411) never holds.
- The tester's idea for a fix: treat a member that is below the newest, and has no seat and is no leaver, as gone. Joiners of an elastic job have the same gap, and so has a spawned child for a dead parent.
- Found by: the elastic tester (a model)

## The fix

Members are seated in the order of their numbers, so the gaps in a rank's first epoch are members that have gone. Delivery keeps those ranges and treats them as closed, for every kind of message.
