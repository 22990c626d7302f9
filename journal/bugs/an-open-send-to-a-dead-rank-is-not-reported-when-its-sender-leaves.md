# A leaver's open send to a rank that died is never reported

- Status: fixed
- Test: `tests/bugs/mpi/elastic/an-open-send-to-a-dead-rank-is-not-reported-when-its-sender-leaves`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: M6, M7 (the old manual's `promises.md`, 3: it comes back as unknown, and if the sender has gone too it is a line on standard error)
- Shows: rank 1 has an `MPI_Isend` of 1 MB open across barriers, and its receiver is killed. Rank 1 then leaves before it would have waited. Expected a line on standard error, as for a small message. Got none.
- Repeats: 3 of 3; the control (8 bytes) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/engine/table.rs:189 (read). `uncollected_failures` prints the classes `Returned` and `TimedOut`, and leaves out `ProcFailed`.
- The tester's idea for a fix: print that class too, for sends.
- Found by: the elastic tester (a model)

## The fix

At its end a process reports every send that failed and was never collected, whatever the class.
