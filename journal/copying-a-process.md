# How a live process is copied

## The problem

Climate models fix their world size, so the only way to give one more nodes is to move its processes. That must
work for a binary that knows nothing of us, without root, on nodes whose kernel and processor differ from home's.

## Why not CRIU

An earlier prototype measured both. Debian 12's CRIU could not start on the test kernel, and a newer one refused a
plain user. With 500 small processes it took 1.2 s to dump and 1.4 s to restore, against 0.2 s each for a few hundred
lines of our own. So the process copies itself, and a 52 KB program without a C library receives it.

## Choices inside that

**The library's own thread does the work, without a heap.** A stopped thread may hold `malloc`'s lock. Two ways
round that were considered and not built. Surveying first and checking afterwards that nothing changed would never
finish for a program that maps memory all the time. Reading the process from the agent needs ptrace permission, which
a restarted agent lacks under Yama. So /proc is parsed from stack buffers, and lists live in mappings of their own.
One classifier serves both the survey and the dump, so the two cannot disagree.

**Threads are stopped with glibc's signal 33.** The prototype used an ordinary real-time signal, and had to refuse
threads that block all signals, as many libraries' helper threads do. glibc keeps signal 33 for `setuid` and strips
it from every mask, so it reaches them. Our handler passes glibc's own uses on; a test calls `setuid` after ten moves.

**Interrupted sleeps start again.** In the prototype a parked thread's `nanosleep` returned EINTR. The signal frame
no longer says which call that was, so the sender reads `/proc/self/task/N/syscall` and puts the number in the signal.
For a thread that entered the call just afterwards, the handler finds the number in the instructions before it.
Wrapping `sleep`, `poll` and the rest in our library was the alternative. It would miss calls made inside glibc.

**Vector registers are rewritten, not refused.** The prototype saw a frame from an AVX-512 host silently lose the
upper halves of ymm on a Haswell kernel. Intel and AMD also place the AVX-512 parts differently, so refusing unequal
layouts would forbid most moves to a cloud. Each parked thread rebuilds its frame in the target's layout. It does so on
every move, also between equal machines, so that the path is always tested.

**The verdict is a queued SIGURG that carries the attempt's number.** It must work from an agent that has restarted
and knows only a pid, so it cannot be a byte on the image's socket. SIGCONT was the first idea, and is wrong: pausing
and resuming a node would release both copies. A bare signal is wrong too, since one that is late from an aborted attempt
could release the source of the next. SIGURG is ignored by default, so repeating it costs nothing.

**One byte decides whether the source may resume by itself.** The agent sends it to the rank after the last page, and
only then sends the target the end of the stream. A rank whose socket closes without that byte knows that no other copy
can ever be whole.

## Wrong at first

- The probe for namespaces took descriptor 3 for a pipe and then closed it as if it were the image. It failed, every node
  fell back to the plain mode, and all tests passed, because they asked the probe what to expect. They now require namespaces.
- Pending signals were carried as a mask. A timer's signal is very likely pending at the stop, and arrived without its
  value, which a handler may use as a pointer. Each thread now takes its signals with their details and queues them again.
- Reading those details took a buffer of 8 KiB on the stopped thread's own stack. A test with the smallest stack that glibc allows
  crashed the process. The buffer is now 256 bytes.
- With the job's directory served from home, a rank with one open file stood still for 8 to 11 round trips, not 2 to 4. A trace showed
  each `fstat`, `open` and `lseek` going home in turn. Files now open in parallel and nothing else asks the server, but for the
  program's own file: 5 to 8 round trips, and no more for each further file up to 32.
- A CPU baseline held glibc and the numerical libraries, but not us. Disassembly showed that BLAKE3, which hashes each epoch
  inside the rank, picks AVX-512 once and for all. The library now builds it with SSE2 only.

## Checked on another kernel and processor

The tests imitate another vdso by altering an image's header. Once, at commit `296b9df`, the real thing was tried by hand. A
process was saved on an AMD EPYC with AVX-512 and Linux 7.3, restored in QEMU (`-cpu Haswell`, Debian's Linux 6.1), run for
3 s, saved there, and restored on the host, where it checked itself. It had the environment of an `x86-64-v3` baseline.

| Program | Result |
|---|---|
| Threads with OpenMP, held locks and a counter in ymm; memory of every kind; sleeps; signals and timers; Python with numpy | All five passed |
| The same threads with a counter in zmm, or with no baseline | Refused: "it holds data in vector registers that the target's CPU lacks" |

An MPI rank was not moved this way, and no Intel AVX-512 machine was at hand. That layout has a unit test only.

## Nodes without namespaces

There a moved rank gets new thread ids and another monotonic clock. That was a documented caveat, and it was a wrong answer by
default: a held recursive mutex could not be unlocked. Three repairs were considered and not built.

| Repair | Why not |
|---|---|
| Keep the old id in glibc's thread record | Locks work, but `pthread_kill` and affinity calls then reach another thread or none |
| Search memory for held locks, and refuse only then | It misses an id that is in a register, and does nothing for the clock |
| Add an offset in the vdso | Absolute sleeps and futex deadlines go straight to the kernel |

So such a node is refused, unless the job asks for it. A home node without namespaces also keeps its ranks, because a burst that
cannot end is worse than one that does not begin.

## An audit against the manual pages

Reading the code beside the manual pages and the other caveats found these. Those with a test are marked; the others need a
processor or a kernel that was not at hand.

| What went wrong in silence | Now | Test |
|---|---|---|
| A thread inside its own signal handler has a second frame, in the old processor's layout, which may return into the old vdso | Stacks are searched for a live frame. The stop is tried 20 times, and then only a like node is accepted | another vdso |
| A signal that came during the stop ran its handler, and then the restarted `pause` slept on for good | The wait returns `EINTR` | yes |
| A file that was replaced between the stop and the reopening was taken for the old one | Refused, by inode number | yes |
| A deleted file that another process had open became a private copy | Refused, if a write lease shows it | yes |
| A directory's offset was used on another file system | The end of a listing moves, and the middle is refused | yes |
| A semaphore eventfd became a counter on kernels before 6.5, which do not show the flag | Found by trying the descriptor | yes |
| A seccomp filter, or a shared view of a memfd, was dropped | Refused | yes |
| A lower hard limit on the target, or a nearly full thread stack, meant a later crash | Refused | yes |
| A library loaded on a better node could choose AVX-512, and the rank was then let back | The rank takes on that node's features if the library holds an `xgetbv` | yes |
| APX registers and AMX tile shapes were dropped from the frame | Refused | on a made-up frame |
| The permission to use AMX was not asked for again | It is | |
| Intel and AMD give other bits for approximate reciprocals and x87 functions | The maker is a feature, and a baseline keeps it unless it names both | of the rule |
| A vdso's `getrandom` returned `ENOSYS` on a kernel without one | It makes the system call | |
| Mappings above 47 bits were taken for the kernel's | Refused | |

The first version of the maker rule let any baseline cross makers, with a note in the manual. That was the same mistake as the
namespaces, and lasted half an hour.

A fault run showed an agent that froze for good while ranks arrived. Reading the arrival path found a blocking write on the agent's
main thread: the one byte that accepts an image. If the socket was full while the restorer waited for a served file, which needs that
same thread, neither could go on. The freeze itself was not reproduced, but the blocked thread has a test.

## Standing in for the C library

Two limits were documented and should have been fixed. CPU-time clocks started again at zero, so a model's timers went negative. And a
computing thread with under 12 KiB of stack crashed at the stop, because only a waiting thread's stack pointer can be read. The library is
preloaded, so it now exports seven of the C library's functions. Both tests fail without them.

No namespace covers processor time. Each new copy notes what its kernel has not seen, and `clock`, `clock_gettime`, `getrusage` and `times`
add that. A reading is repeated if a move came between asking the kernel and adding.

For the stacks there were five options. Only the last was built.

| Option | Verdict |
|---|---|
| Refuse if a stack's lowest pages have ever been touched | The thread can descend between the look and the signal |
| Stop the process with SIGSTOP from a helper, which then reads every stack pointer | Exact, but it needs ptrace permission, and parents see the stop |
| Open each guard page during the stop | A frame just fits in 4 KiB. The main thread, coroutines and stacks that the program supplies have no guard page |
| Enlarge stacks in `pthread_create` | It misses the same three |
| An alternate signal stack for each thread, from `pthread_create` and `thrd_create` | Covers all three. `sigaltstack` hides it, since a runtime may unmap the stack that it finds there |

A program's own alternate stack is often 8 KiB, which is less than the handler used. So the handler moves at once to a stack of its own. The kernel
reads the converted registers from there as the handler returns, so that stack is freed only at the next stop.

Reading this change later found two faults that it had brought. Threads that share one buffer for a crash handler all had their frames written there, and woke with the same registers; now only the first keeps it.
And `RTLD_NEXT` finds nothing when our library is loaded after the C library, as it is for a Fortran program whose script resets `LD_PRELOAD`, so that program aborted at load.

The TLS-descriptor case of glibc 2.40 stays a documented limit. Its save area is sized once, in the dynamic linker's private data, and this
machine's glibc is older, so no repair could be tested.
