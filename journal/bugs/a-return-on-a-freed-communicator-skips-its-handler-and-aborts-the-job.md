# A message that comes back after its communicator was freed misses that handler, and aborts the job

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-return-on-a-freed-communicator-skips-its-handler-and-aborts-the-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use
- Promise: M5 (the old manual's `elastic.md`: it goes to the handler of the communicator that carried it)
- Shows: the program talks on a duplicate with its own handler, and frees and remakes it straight after the barrier at which a rank left, as the manual advises. One message to the leaver was unmatched. Expected one call of the handler. Got the world's fatal handler, and status 111. Returns come a round trip after that barrier, so a program that follows the advice always loses this race.
- Repeats: 3 of 3; the control (it waits 2 s before the free) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/returned.rs:90-96 and communicator.rs, `carrier` (read). The handler is looked up among live communicators when the return arrives, and nothing keeps one alive for its completed sends.
- The tester's idea for a fix: keep a freed communicator's handler until its sends have receipts or their leavers have drained. `causeway_returned` gives `MPI_COMM_NULL` in the same case, which include/causeway.h does not mention, and `keep_lost` has the same look-up.
- Found by: the elastic tester (a model)

## The fix

An elastic job keeps a freed communicator's handler for as long as a message in its context has no receipt (`carrier.rs`). The handler is called with `MPI_COMM_NULL`. The notes are pruned whenever their number has doubled.
