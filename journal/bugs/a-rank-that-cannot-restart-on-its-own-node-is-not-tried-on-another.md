# A rank that cannot restart on its own node is not tried on another

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-rank-that-cannot-restart-on-its-own-node-is-not-tried-on-another`
- Rank: 3 (model-labelled)
- Kind: the job ends where it could go on
- Takes: another process that replaces a surviving rank's temporary file, and the loss of another node. First seen with LLVM OpenMP's `/dev/shm/__KMP_REGISTERED_LIB_PID_UID`, where several labs shared `/dev/shm`
- Promise: R1; the old manual's `recovery.md` ("the rank is tried on another"); the old manual's `moving.md`, Temporary files
- Shows: three tries on east-0, then "no snapshot is left to go back to", though both home nodes are free
- Repeats: 4 of 4; the control passes (1 of 1). With a third rank on east-2 it failed in 1 of 2, after five tries on east-0
- Regression: no: 3256a696 is wrong too (1 of 1)
- Found by: the clients tester (a model)

## The cause

`plan` (crates/control/membership/src/coordinator/rollbacks.rs) took from a failed node only the ranks that the same rollback had put there. It also kept to a domain whose nodes had all failed.

## The fix

A node that fails a second time gives up all its ranks. They go to the first domain that has a node which has not failed.
A snapshot is given up when three nodes have failed, or one node three times, so two survivors that both cannot take their ranks do not use it up.

Rejected: moving at the first failure. An agent's restart is such a failure, and would have sent ranks across the wide area, away from their staged files.

Cost: a rank that can restart nowhere gets up to five tries from a snapshot, where it got three.
