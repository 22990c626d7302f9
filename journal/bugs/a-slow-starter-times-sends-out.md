# With --send-timeout and no fault, a rank that is slow to reach `MPI_Init` times out sends to it and ends the job

- Status: fixed
- Test: `tests/bugs/mpi/network/a-slow-starter-times-sends-out`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use (a rank that first loads Python modules or input, as is slow in a cloud)
- Promise: M10 (a send that only waits for its receive never times out)
- Shows: a cloud rank needs 8 s before `MPI_Init`, and rank 0 sends it 4 bytes under `--send-timeout 3`. Expected success. Got class 112, "unknown until the cut heals", with nothing cut, and status 112. The same 8 s just after `MPI_Init` do no harm.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/delivery/src/timeout.rs:61, `silence` (read). `MPI_Init` waits for no other rank, and a rank confirms nothing before it, which the sender counts as silence.
- The tester's idea for a fix: count silence only once the peer has been heard from, and until then go by `unreachable`; or let its agent answer for it. A spawned child that is slow to start should be the same. The checkpoint's upload in a-checkpoint-upload-times-sends-out-with-no-cut is a different source of silence.
- Found by: the leads tester (a model)

## The fix

Cause: the sender took a peer's silence for a cut, and a rank confirms nothing before `MPI_Init`.
The count of silence is deleted, so a send times out only while its agent says that the receiver's domain is cut off
([the decision](../time-outs-only-in-a-known-cut.md)). Cost: a send to a paused node waits, until the node returns or is given up.
The simulator fails any time-out with no known cut, and finds the planted `TimeOutWithoutCut`.
