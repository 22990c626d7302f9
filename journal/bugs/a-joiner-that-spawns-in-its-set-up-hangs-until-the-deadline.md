# A joiner that spawns on MPI_COMM_SELF in its set-up hangs, and the join is refused at its deadline with no cause

- Status: fixed
- Test: `tests/bugs/mpi/spawn/a-joiner-that-spawns-in-its-set-up-hangs-until-the-deadline`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: plain use
- Promise: B1, E8 (the old manual's `elastic.md`: a call that a joiner may not make "fails with a message that says so"; only calls on the world are named)
- Shows: each rank spawns a helper on `MPI_COMM_SELF` before its loop. Expected the join to be done, or refused with the reason. Got a wait until the deadline, and "new ranks have not reached their first MPI_Barrier", every time. The job runs on, and nothing is lost.
- Repeats: 3 of 3; the control (no spawn) is right 2 of 2.
- The tester's cause: crates/library/mpi/src/dynamic/mod.rs, `spawn` (read). `MPI_COMM_SELF` counts as admitted, so the request goes out. `review_joiner` never reports it, and `next_spawn` needs a seat.
- The tester's idea for a fix: fail the spawn of a rank that is not admitted, with the text of `check_admitted`.
- Found by: the core tester (a model)
- Regression: no. Release 0.4.0 and 3256a69 have it.

## The fix

- Cause: as the tester read.
- Fix: the spawn fails at once, and says that the rank must first be admitted. Under the default handler that ends the joiner, and the join is refused.
- Not taken: letting it spawn. A spawn cannot pass a join that is being staged.
