# A stop can restart a wait as another system call, or end it early, if the program makes its waits through syscall()

- Status: fixed
- Test: `tests/bugs/migration/processes/stop-restarts-the-wrong-system-call`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (threads that take turns at short waits of two kinds through `syscall()`; a snapshot or move)
- Promise: V8 (no sleep ends early), V2
- Shows: with no signal handler, `nanosleep` should never fail. In 100 snapshots it gives EINTR 5 to 14 times, and EAGAIN, which is futex's answer, 2 or 3 times; `futex` gives nanosleep's EINVAL or EFAULT.
- Repeats: 3 of 3 runs, and 1 of 1 with moves; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/interrupted.rs:65 believes a hint that was read before the signal if the address matches. With one `syscall` instruction for many calls the thread may be in its next call by then, which is restarted under the old number. With no hint, `decode` (:66) finds no constant and lets EINTR through (read).
- The tester's idea for a fix: check the hint's arguments and stack pointer too, and stand in for `syscall`. From glibc 2.41 all cancellable calls share one instruction, so plain `read`, `poll` and `nanosleep` should be exposed there (not tried).
- Found by: the moves tester (a model)

The call's number was read from /proc before the signal was sent, or guessed from the code. Both are deleted: the tracer reads `orig_rax` as the thread takes the signal. See [Stopping a thread](../stopping-a-thread.md).
