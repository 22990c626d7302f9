# A snapshot or move can restart a sigsuspend that the program's own signal has just ended, and the thread waits for ever

- Status: fixed
- Test: `tests/bugs/migration/processes/stop-swallows-the-end-of-a-sigsuspend`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a correct `while (!flag) sigsuspend()` loop, as garbage collectors and timer loops have; a stop falls just as its handler returns)
- Promise: V8, V2
- Shows: the two threads should take turns until told to end. Within some tens or hundreds of snapshots one has run its handler, but its `sigsuspend` never returns.
- Repeats: 3 of 3 runs, and 2 of 3 with one rank; the control 0 of 6. A plain loop on a 5 ms `setitimer` hung in 2 of 16 ranks over 256 moves and snapshots
- The tester's cause: crates/library/checkpoint/src/interrupted.rs:56 takes any context with -EINTR just after a `syscall` for one that the stop signal interrupted. A stop signal that arrives during the `sigreturn` of the program's handler finds just that, and the call is made again (read).
- The tester's idea for a fix: restart only if the stop is what ended the call: for example, have every handler's return note that it ran, or stand in for `sigsuspend`, `pause` and the sleeps. A handler whose mask blocks signal 33 widens the window to its whole run.
- Found by: the moves tester (a model)

After `sigreturn` the kernel sets `orig_rax` to -1, so the tracer sees that the thread is in no call, and the `EINTR` of the program's own signal stands. See [Stopping a thread](../stopping-a-thread.md).
