# A partitioned message for a leaver is neither delivered nor returned

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-partitioned-message-for-a-leaver-is-silently-lost`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use
- Promise: B5, M4, M5, M6
- Shows: rank 0 sends 16 bytes with `MPI_Psend_init`, its wait succeeds, and the receiver leaves without receiving. Expected class 111 at a later call, or a line on standard error. Got nothing, and status 0.
- Repeats: 3 of 3; the control (the same with `MPI_Send_init`) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/returned.rs:82 (read). `keep` drops whatever comes back on a channel other than `Point`, taking it for a collective step. Partitioned messages travel on `Channel::Partitioned` (partitioned.rs:68).
- The tester's idea for a fix: report that channel too; its context is a hash, so the request must note its communicator. `keep_lost` (returned.rs:74) drops the class 113 of a dead receiver in the same way (M7). A partitioned request on the world also keeps its old member at `MPI_Start`, where the old manual's `elastic.md` says that a persistent one looks its rank up anew.
- Found by: the elastic tester (a model)

## The fix

Every channel is reported but the library's own, where the list used to name the one that was. `carrier.rs` finds the communicator behind a partitioned request's context. A dead receiver's class 113 takes the same way.
