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

## Left refused

File locks could be taken again on the target, which would let a rank with an open HDF5 file move. But a process that waits
for the lock would get it in between, while the rank believes that it holds it. A refusal is better than that.
