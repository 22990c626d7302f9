# A signal that another process sends to a rank while it is being moved is lost

- Status: fixed
- Test: `tests/bugs/migration/processes/a-signal-to-a-rank-that-is-being-moved-is-lost`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. Monotonic clocks see a pause, and processor time goes on; no wait ends early, and no read or write is cut short.
- Shows: a job script's `kill -USR1 PID`, the usual request to save, succeeds during the stall. The handler never runs, and nothing says so. A large move stalls for minutes.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: pending signals were noted once, before the image was sent.
- Fix: the old copy's keeper reads the later ones as it kills it, and they are [handed on](../what-a-pause-keeps.md#signals-during-a-move).
- Kept closed by: `tests/moves/late_signals.rs`
