# A message that a leaver's open MPI_Irecv has matched is neither seen by its program nor returned

- Status: open
- Test: `tests/bugs/messages/a-leavers-open-receive-swallows-a-message`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (a receive that is posted in one step and waited for in the next)
- Promise: B5, M4 ("never silently lost"). docs/promises.md, 1 and 3, calls a matched message delivered, so this is against the brief and not against that wording.
- Shows: workers post a receive for their next task before the barrier, and call `MPI_Wait` after it. Four leave in the barrier. Their four tasks were sent with success, no program ever completes their receives, and there is no return and no line. `run` exits with 0. With `MPI_Recv` after the barrier all four come back. MPI lets no program read the buffer before the wait, and a plain leaver cannot know that this barrier is its last.
- Repeats: 3 of 3; the control is right in 3 of 3.
- The tester's cause: crates/library/delivery/src/delivery/epochs.rs, `seal_if_due`, gives back only unmatched messages and unfinished payloads (read). A receive that the library has finished and the program has not collected is a `Work::Done` in crates/library/mpi/src/engine/table.rs, and is dropped at the exit. Its receipt has gone too, so a death reports no 113 for it either, which may be N2.
- The tester's idea for a fix: keep the envelope of a finished receive until the program collects it. At the seal give those back, with the payload from the receive's buffer, or at least print a line for each. Give the receipt at collection.
- Found by: the core tester (a model)
