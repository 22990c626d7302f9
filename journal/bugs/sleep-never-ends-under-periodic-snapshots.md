# A sleep that is longer than the snapshot period never ends

- Status: fixed
- Test: `tests/bugs/migration/processes/sleep-never-ends-under-periodic-snapshots`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (`--snapshots SECONDS`, and a `nanosleep`, `usleep` or `poll` that is longer)
- Promise: V2, V8; the old manual's `moving.md` lets only a sleep with "no remainder" start again, and this one has a remainder. X21 speaks of one restart, not of never ending
- Shows: `nanosleep(&six_seconds, &left)` with `--snapshots 3` should end after 6 s. It has not after 45 s, and ends 6 s after the last snapshot once they are set off.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/interrupted.rs:68 rewinds the call with its first arguments at every stop, also in the copy that stays. The remainder that the kernel wrote counts only if it is the same object as the request (read).
- The tester's idea for a fix: restart with the remainder when there is one, and turn other relative waits into deadlines (note the time at the first stop, or stand in for usleep and poll). `poll`, `sigtimedwait` and relative futex waits never time out either.
- Found by: the moves tester (a model)

Each stop made the call again with its first arguments. Now a wait goes on with the remainder that the kernel wrote. One that has none gets a deadline at its first stop, which later stops keep. Such a wait can still last up to twice its time, since the kernel does not tell when it began. See [Stopping a thread](../stopping-a-thread.md).

Other test: `waits_that_outlast_many_stops_end_on_time` in `causeway-mover`, also after `SIGSTOP` and `SIGCONT`.
