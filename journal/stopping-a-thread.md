# Stopping a thread without its noticing

## The problem

Threads are parked in a signal handler. By the time that the handler runs, the kernel has turned the interrupted call into `EINTR` or a short
count, and the frame names neither the call nor what ended it. The first design read the call's number from /proc just before the signal, and
otherwise guessed it from the code. Testers found five ways in which that is wrong: a short write, another call restarted, a wait restarted that the
program's own signal had ended, a sleep that began afresh at each snapshot, and a signal that did not end a wait.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Stand in for `write`, `usleep`, `poll` and the rest | stdio and `syscall` do not pass through stand-ins |
| Check the hint harder (arguments, stack pointer) | Still a guess, and says nothing of a running thread's short `getrandom` |
| The keeper traces the stop signal | Exact. It needs a protocol between rank and keeper across a pid namespace, and the tests of single processes have no keeper |
| **The rank clones a tracer that shares its memory** (chosen) | Exact, and all in one crate. The sanitizers stop their threads so. `PR_SET_PTRACER` makes Yama allow it |

The tracer seizes each thread, sends the signal, and at its delivery reads `orig_rax` and the raw result. It rewrites the registers before the kernel builds
the frame, and lets go. So the handler has nothing to decode.

- Most calls are rewound and made again.
- A short transfer or a relative wait needs other arguments, and the program's registers must be as they were afterwards. The tracer pushes a record below the red zone, and points
  the thread at a few instructions that make the rest of the call. They keep the flags and the vector registers, as `syscall` does, which is why they are not Rust. Finishing the call inside the
  handler was rejected: each further stop would nest another frame, in the old processor's layout.
- A mark in r11, which the call overwrites, tells the handler that a call is about to go on, and whether `SA_RESTART` would save it.

## What is not exact

- The kernel does not tell how long `usleep`, `poll` or a relative futex wait has waited. The deadline counts from the first stop, so such a wait can last up to twice its time.
- After `SIGSTOP` and `SIGCONT`, `orig_rax` is `restart_syscall`, for one of four waits. They are told apart by their arguments. If two fit, the thread is not stopped until its wait ends.
- A signal that comes in the microseconds between a thread's last look and its call runs its handler, and does not end the wait. The kernel's own restarts have that gap too.

## Cost

A rank with a debugger or `strace` attached cannot be moved or be in a snapshot. A node that forbids ptrace takes no ranks; it could take no snapshots before either. Each survey and stop starts one short-lived process.
