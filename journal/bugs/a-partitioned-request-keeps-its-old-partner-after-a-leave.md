# A partitioned request on the world keeps its old partner after a leave, and the exchange hangs

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-partitioned-request-keeps-its-old-partner-after-a-leave`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case
- Promise: E10 (the old manual's `elastic.md`: a persistent send or receive on the world looks its rank up anew at each `MPI_Start`)
- Shows: whoever is rank 1 sends to rank 2 through standing partitioned requests, and rank 0 leaves. Expected the new rank 2 to get the message, or `MPI_Start` to fail. Got a send that succeeds, to the process that used to be rank 2, and a receive that waits for ever.
- Repeats: 3 of 3; the control (`MPI_Send_init` and `MPI_Recv_init`) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/partitioned.rs:66-68 (read). The member and the context are fixed when the request is made. point.rs has `renewed` for the other persistent requests.
- The tester's idea for a fix: fail `MPI_Start` with `MPI_ERR_REQUEST` once the world has changed, as a persistent collective does, and say so in the manual.
- Found by: the elastic tester (a model)

## The fix

`MPI_Start` fails with `MPI_ERR_REQUEST` once the world has changed, by the same check as for a persistent collective. Looking the rank up anew cannot work, since requests pair by the order of their making.
