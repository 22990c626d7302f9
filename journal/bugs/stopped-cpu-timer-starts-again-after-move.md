# A move starts a stopped ITIMER_PROF or ITIMER_VIRTUAL again, and its signal kills the job

- Status: fixed
- Test: `tests/bugs/migration/processes/stopped-cpu-timer-starts-again-after-move`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case (a sampler that stops its timer by zeroing `it_value` alone, as POSIX says to; one move)
- Promise: V8, V2
- Shows: the job should end with 0. Soon after the move the rank is killed by SIGPROF, and `run` exits with 155. With the handler still in place it would be called unasked.
- Repeats: 4 of 4 runs; the control 0 of 4
- The tester's cause: crates/library/checkpoint/src/timers.rs:99 (`running`) takes "an interval and no time left" for a periodic timer whose signal is pending. Linux keeps the interval of a disabled CPU-time itimer, so it reads just like that (read).
- The tester's idea for a fix: apply `running` only to ITIMER_REAL and to POSIX timers, and only if their signal is pending.
- Found by: the moves tester (a model)

"An interval and no time left" was taken for a running timer everywhere. That holds only for `ITIMER_REAL` while its signal is pending, and is now applied only there.
