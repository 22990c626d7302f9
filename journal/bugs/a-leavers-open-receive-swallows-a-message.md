# A message that a leaver's open MPI_Irecv has matched is neither seen by its program nor returned

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leavers-open-receive-swallows-a-message`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (a receive that is posted in one step and waited for in the next)
- Promise: B5, M4 ("never silently lost"). The old manual's `promises.md`, 1 and 3, calls a matched message delivered, so this is against the brief and not against that wording.
- Shows: workers post a receive for their next task before the barrier, and call `MPI_Wait` after it. Four leave in the barrier. Their four tasks were sent with success, no program ever completes their receives, and there is no return and no line. `run` exits with 0. With `MPI_Recv` after the barrier all four come back. MPI lets no program read the buffer before the wait, and a plain leaver cannot know that this barrier is its last.
- Repeats: 3 of 3; the control is right in 3 of 3.
- The tester's cause: crates/library/delivery/src/delivery/epochs.rs, `seal_if_due`, gives back only unmatched messages and unfinished payloads (read). A receive that the library has finished and the program has not collected is a `Work::Done` in crates/library/mpi/src/engine/table.rs, and is dropped at the exit. Its receipt has gone too, so a death reports no 113 for it either, which may be N2.
- The tester's idea for a fix: keep the envelope of a finished receive until the program collects it. At the seal give those back, with the payload from the receive's buffer, or at least print a line for each. Give the receipt at collection.
- Found by: the core tester (a model)

## The fix

In an elastic job a finished receive keeps its message until the program waits for it, tests it or frees it. Just before its seal a leaver puts each such message back, with the payload from the
receive's buffer, so that it is returned in its order like any other. Partitioned receives count too. The history records a receipt when the program sees it, and the independent check no longer takes what a leaver's open receive holds for delivered.
A synchronous send that had completed can therefore come back. Cost: one allocation for each posted receive of an elastic job. The receipt still goes at the match, so a *death* reports nothing for such a message.
