# Holding a caller on kernels before 5.19

The keeper makes [some calls](calls-the-kernel-settles.md) in the kernel's place. That is safe only if the caller stays in its call: one that a signal takes out makes the call again,
or uses its buffer for something else. Linux 5.19's `WAIT_KILLABLE_RECV` ensures it. Without that flag the keeper made no call at all, and five fixed bugs were back with status 0.
RHEL 9 and Ubuntu 22.04 lack the flag, and they are what sites have.

| Option | |
|---|---|
| Refuse to mount there | Safe, but no such cloud could be used, and home's ranks would still see the undo journal |
| Block signals in the library | Misses static commands and the C library's own calls |
| Make the call anyway, and keep the result for the restart | An answer that the kernel accepts can still be lost to a signal, and then a restart looks like the next call of a loop. It protects no buffer after `EINTR` |
| Trace on every kernel | One path, but ranks under a debugger work on new kernels today and would have to be stopped. Each snapshot would also compete for its threads |
| **Trace where the kernel does not hold** | Taken. The corrections are the same code, and each asks `Caller::hold` before it has an effect |

`PTRACE_SEIZE` alone does not wake the thread. If its call is still valid afterwards, no handler can run before the keeper lets go. The keeper makes the call, interrupts the thread, sets
`rax` and detaches, with any signal that the thread was about to take. Calls that the keeper only looks at are not traced.

## Details that took thought

- **A tracee can be let go only from a stop,** which ends its wait. So if the keeper finds after all that the kernel should make the call, it has the call made again, and lets that one pass.
- **A rank traces its own threads for a snapshot,** and a thread has one tracer. Each side tries again: the keeper while the call lasts, for 3 s, and the rank until its deadline.
  A wait for a lock would shut the snapshot out for good. So there each try is a call of its own, with 20 ms untraced between. It loses its place in home's queue, so the lock is less fair.
- **The keeper's main thread hears of each stop** in its `wait`, even with `__WNOTHREAD`, and would have taken the rank for ended. It may also take the news first, so the watcher polls `PTRACE_GETSIGINFO`.
- **A permit needs no hold.** Its table has no other use, and an `exec` must pass the same watcher thread first.

## What was tried

The test denies the flag to a whole lab, and runs each kind of call under a timer of 1 kHz, after a move from home. It then takes a snapshot while one rank waits for a lock and another renames without pause.

## What remains there

- A thread that a debugger has cannot be held. Its rank is stopped at the first call that needs it, before the call runs. A `flock` gets `ENOLCK`.
- A call that the keeper only looks at starts again at each signal, so a timer that is quicker than that look starves it.
- A static command whose handler lacks `SA_RESTART` can get `EINTR` from a file call. It can on any kernel, but for a shorter time.
