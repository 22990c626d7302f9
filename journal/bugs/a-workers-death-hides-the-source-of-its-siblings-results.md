# After one spawned worker dies, results from its siblings read as from MPI_UNDEFINED

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-workers-death-hides-the-source-of-its-siblings-results`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: I1. It is near X10, but the manual gives that source to leavers, whose numbers pass to others; these workers keep theirs.
- Shows: in an elastic job, three spawned workers; one is killed, and the others send a result and finalise. Expected their ranks in `MPI_SOURCE`, as without the death. Got -32766 from a receive that succeeds, so a manager that files results by source writes out of bounds.
- Repeats: 3 of 3; the control (no death) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/engine.rs:284 (read). `has_left` holds for any unseated member that did not die, once the communicator has lost anyone. A world that finished is unseated too.
- The tester's idea for a fix: remember who left at a world barrier, and hide only those.
- Found by: the elastic tester (a model)

## The fix

The library keeps each lost member's fate, left or died (`communicator::fate`), and no longer guesses it from a missing seat. Only a member that left at a world barrier has its source hidden.
