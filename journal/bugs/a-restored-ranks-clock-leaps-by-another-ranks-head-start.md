# A restored rank's clock leaps ahead if another rank had stopped before it

- Status: fixed
- Test: `an_image_dates_only_those_that_stopped_with_it` in `crates/state/mover/src/arrivals.rs`, and the independent check's recovering jobs
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model), with the independent check
- Promise: To `MPI_Wtime` and the monotonic clocks, a move or a rollback is a pause.
- Shows: At a load of about 150 on 32 cores, `MPI_Wtime` gained over 40 ms on the wall clock in 3 of 8 jobs. No release has it.
- Cause: To give ranks that share memory one clock, a target dated all of an attempt's images by the first. That could be from another node, whose ranks had stopped sooner (read).
- Fix: A rank that has waited for its node's others to stop carries the name of that standstill, and only images with the same name share a date. A label of 953f10fe has none, and is dated alone, as it was then.
- Not chosen: one date for each source node. A rank that shares nothing stops by itself, and may do so before its neighbours.
