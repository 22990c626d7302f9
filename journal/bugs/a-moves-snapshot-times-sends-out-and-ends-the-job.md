# With `--send-timeout` and no fault at all, a move ends the job: sends time out on a rank that the move's snapshot has stopped

- Status: fixed
- Test: `tests/bugs/mpi/network/a-moves-snapshot-times-sends-out-and-ends-the-job`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: plain use
- Promise: M10 (a send that waits for a rank stopped by a move never times out), V1
- Shows: two ranks at home, of 0.4 MB and 2 GB, `--send-timeout 2`, default snapshots. `causeway move job 0:east` moves the small one. Expected: the job goes on. Got: rank 0 runs again in east while rank 1 still stands still for the snapshot that the move began, so its `MPI_Send` fails with class 112 ("unknown until the cut heals", though nothing is cut) and the job ends with 112. With `--send-timeout 100` that send took 18 s on a busy machine. The wait grows with the largest rank, so a longer time-out only moves the limit.
- Repeats: 4 of 4 (and once more with 1.2 GB and 0.5 s); the control (`--snapshots off`) is right 2 of 2.
- The tester's cause: read. Silence is excused only while `may_be_frozen` (crates/library/delivery/src/timeout.rs:61-68), which holds only for a move's own movers until its decision (placement.rs:91-92; crates/control/membership/src/notice.rs:64-69). Ranks leave a snapshot one by one, each when it has been read or packed, and the move commits meanwhile (coordinator/decide.rs:126-135). Nothing tells a sender that its peer is still stopped.
- The tester's idea for a fix: say in the notice that a snapshot's ranks may still be stopped, until all run again, and count that as `may_be_frozen`. Periodic snapshots, and the one after a rollback, release ranks in the same way.
- Found by: the history tester (a model)

## The fix

Cause: the sender took a peer's silence for a cut, and a rank that a snapshot has stopped confirms nothing.
The count of silence is deleted, so a send times out only while its agent says that the receiver's domain is cut off
([the decision](../time-outs-only-in-a-known-cut.md)). Cost: a send to a paused node waits, until the node returns or is given up.
The simulator fails any time-out with no known cut, and finds the planted `TimeOutWithoutCut`.
