# causeway_returned does not give the oldest message first

- Status: fixed
- Test: `tests/bugs/mpi/elastic/causeway-returned-gives-messages-out-of-order`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use
- Promise: I10
- Shows: rank 0 buffers tags 0 to 19 for one rank, of 8 and 100,000 bytes in turn, and that rank leaves. Expected them back in that order, so that they can be sent on to the new owner in order. Got, for example, 1 3 5 7 9 11 13 0 2 4 6 8 10 12 14 15 17 19 16 18. Under mixed load it also happened twice in 5,000 returns, to plain `MPI_Isend` messages of 8 and 1,000 bytes.
- Repeats: 3 of 3; the control (all are small) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/engine.rs:227 and runtime.rs:38-41 (read). A buffered or freed send that is still open comes back through its completion, and one that has completed through the `returned` queue, which is drained later. `Signal::Sealed` (delivery/src/receiving.rs) can also take back the newest, unaccepted messages before the returns of older ones have come.
- The tester's idea for a fix: keep each message's number, and hand a leaver's returns over in that order once its ledger is in.
- Found by: the elastic tester (a model)

## The fix

A pair holds what comes back, by number, until the ledger shows that nothing older will. All of it then goes up through one queue, whether or not its send is still open, and a send that is refused
meanwhile queues behind it. Cost: the first return waits for the last.
