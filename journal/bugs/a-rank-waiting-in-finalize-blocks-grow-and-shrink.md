# A spare rank that waits in `MPI_Finalize` makes `grow --spread` refuse, and pins its cloud node for the whole run

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-rank-waiting-in-finalize-blocks-grow-and-shrink`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: plain use
- Promise: V11, B1 (the old manual's `placement.md`: "A rank that cannot move stays on its node, and `grow` plans around it")
- Shows: a model has more ranks than tiles, and the spare one goes straight to `MPI_Finalize`, where it waits for hours. Expected: `grow --spread` spreads the others around it, as it does for a rank with a socket. Got: it plans to move that rank, and every try is refused with "m3 has finished", although the job runs. If that rank is in a cloud, `shrink` is refused in the same words until the job ends, so the node cannot be released. A plain `grow` worked in one try, where its plan happened to leave that rank alone.
- Repeats: 3 of 3 runs; the control (the rank waits in a barrier) is right in 3 of 3.
- The tester's cause: crates/control/membership/src/participant.rs:276 (read). The agent refuses a finalising mover, but the planner (crates/tools/cli/src/resize/plan.rs:194) is not told of that obstacle.
- The tester's idea for a fix: let a rank move while it only waits in `MPI_Finalize`: a snapshot already copies it there, and a rollback restarted it on another node (seen). Failing that, report it as an obstacle, so that `grow` plans around it and the refusal says why.
- Found by: the user tester (a model)

## The fix

- Cause: the agent's review refused any mover that was finalising, though it still runs, and snapshots copy it there.
- Fix: only a mover that has exited is refused. If all ranks finish meanwhile, the job's end aborts the move.
