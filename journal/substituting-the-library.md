# Substituting the library without disturbing the program

## The problem

Five kinds of program that stock MPICH runs failed here, each because of something that we add to a process. Two of them
failed silently: every rank became a job of one rank, and `run` exited with 0. `tests/stock` has a test for each, and seven of
its nine failed on 0.3.0. The other two guard what the fixes could break.

## Thread-local data

glibc carves a thread's copy of all static thread-local data out of the stack size that is asked for. Rust asks for 2 MiB, or
for glibc's minimum if that is more, which leaves 16 KiB to run on. The background thread now asks for 2 MiB plus the sum of the
`PT_TLS` segments. A large fixed size would only have moved the limit.

## Lazy binding

`LD_BIND_NOW` was set because glibc's binding trampoline saves the vector registers in an area that it sizes once, at start. After
a move from AVX2 to AVX-512 it would overrun the stack. But binding everything also fails on a symbol that is missing and never used, which
is common in site builds, and it overrides `RTLD_LAZY` for every plug-in and every child process.

| Option | Why not |
|---|---|
| Bind eagerly only if a trial load succeeds | Knows nothing of wrappers or `dlopen`, and the programs that fail the trial lose their safety |
| Fill the offset tables ourselves before a move | Repeats the loader's scope rules, and misses what is opened after the move |
| Mask XSAVE by a tunable, so that the trampoline uses the fixed `fxsave` | glibc then drops AVX and FMA as well, and `libm` gives other bits than on stock MPICH |
| Write the size at its offset in `_rtld_global_ro` | The layout is private, and differs between releases |
| **Find the size by the instruction that reads it, and raise it** (chosen) | |

The trampoline makes its room with `and $-64,%rsp; sub SIZE(%rip),%rsp`. The library searches the loader's code for those bytes as it loads,
and raises the word to 3,072. If it finds none, moves are refused. Only glibc 2.36 was tried.

There was no second processor to try, so the test reads the word, which it finds by another way: 2,496 on stock MPICH here. A first test shrank it to
640 before any library started. That showed the danger is real, since the process died before our constructor could mend it, and so it was no use as a test.
One of the mover's test programs had relied on `LD_BIND_NOW`: it made a first call with 2,000 bytes of stack left.

Two things are left, both reasoned. A thread that is stopped inside the trampoline, in the microseconds of a first call, holds an
area that a lesser processor may refuse. And an `ifunc` resolver that runs `cpuid` itself now runs at the first call, perhaps on a better node, like any
other code that asks late. glibc's resolvers and gcc's `target_clones` use what they stored at load.

## AddressSanitizer

Its runtime exits unless it is the first library, lest another hide its `malloc`. Preloading it ahead of ours needs its path, which
a wrapper hides. Ours has no `malloc`, and each function that it stands in for calls the next one, so the check is switched off in
`ASAN_OPTIONS`, ahead of the user's own options. Such a rank cannot move, because its shadow memory lies where the restorer goes.

## Wrappers that reset the loader's variables

| Option | Why not |
|---|---|
| `LD_AUDIT`, as a third variable | Loads a second C library into every rank, and does not put our stand-ins ahead of the first |
| Bind our file over MPICH's in a mount namespace | Needs user namespaces at home, and the path of every MPICH |
| Only detect it, and fail | The wrapper is often the site's, and the user cannot change it |
| **Stand in for `execve` and its relatives** (chosen) | |

The wrapper's shell has our library preloaded, whatever it does to its variables afterwards. While an environment still has the ticket,
the stand-in puts our entries back and keeps the wrapper's.

That misses static wrappers, `execl`, `system`, and containers. So there is a net below it: `PMI_FD` names a socket of the keeper's.
Stock MPICH writes its greeting there, and the keeper ends the rank with the cause. Ours closes the socket in `MPI_Init`. An invalid descriptor
would have been less code, but MPICH's message then says nothing that a user can act on.

`env -i` removes both the ticket and `PMI_FD`. Each process is then a job of its own, as under stock `mpiexec`.

## A rank that calls `mpiexec`

Its processes inherited our library, had no ticket, and so each ran alone. The same stand-in takes our entries out of any environment that has
another launcher's PMI variables, and those processes form a stock job. Where the stand-in is not there to do so, as behind `ssh`, `MPI_Init`
refuses. Hydra's descriptor could have our number, so ours is written `0250`.

## `MPI_Abort` with zero

Stock `mpiexec` exits with 0. We promise that 0 means that every rank finalised, and a batch script goes on to the next step
by it. So the status is 1.
