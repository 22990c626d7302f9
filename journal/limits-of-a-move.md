# The limits of a move

A documented difference is still a wrong answer. So each limit in the manual's page on moving was asked one question: can a valid program see a difference, with no refusal and no stop?
Those on host names, signals between ranks, temporary files and files' numbers have their own entries.

| Limit | Silent? | What became of it |
|---|---|---|
| x86-64, glibc and `CONFIG_CHECKPOINT_RESTORE` | No | A refusal already |
| The wall clock and `rdtsc` are the target's | Yes | **Kept**, by design |
| The monotonic clocks went back in a rollback, and timers stood still | Yes | [Fixed](clocks-in-a-rollback.md) |
| Protection keys were dropped | Yes | **Now a refusal.** `pkey_mprotect` on an unmapped address says `ENOMEM` for a key that the process has, and `EINVAL` for any other, so no list of mappings is read. The test machine has no keys, so only that probe was tried, in an emulator |
| Processor time by `syscall()` | Yes | **Fixed.** The library's `syscall` takes `clock_gettime`, `getrusage` and `times` too |
| An absolute deadline on a CPU clock | Yes: late | **Fixed.** `clock_nanosleep` and `timer_settime` give the kernel the time that is left |
| The hard `RLIMIT_CPU` | Yes: late | **Fixed**, by a timer, as the soft one was |
| Processor time in `/proc`, or by a `syscall` instruction of the program's own | Yes | **Left**, as below. [A process's own `stat` file was fixed later](bugs/processor-time-in-proc-goes-back-in-a-move.md) |
| Another process may get a moved rank's pid on its old node | Yes, if both make a name from host and pid in one directory | **[Left](bugs/a-command-gets-the-pid-of-a-rank-that-has-left-its-node.md).** See below. A signal that is meant for the rank no longer reaches that process: it stops the job |
| A moved rank's signal to another process on its first node gave `ESRCH`, and `kill(pid, 0)` took that process for dead | Yes | [Now a stop](effects-outside-the-job.md#signals) |
| Jobs that start together in great numbers may have a pid in common | The same | **Left.** A move that would put the two on one node is refused |
| Binding and NUMA policy | Only to a program that reads them back | Kept. They name parts of one machine and change only speed, and a batch system may change them too |
| A thread of the C library's has no alternate stack | No | A waiting one with no room refuses the move, and a fault is loud |
| The program's alternate stack must stay valid | Only for a program that POSIX leaves undefined | Kept |
| An unknown loader, sanitizers, before `MPI_Init`, after `MPI_Finalize` | No | Refusals already |

## What is left, and why

**Processor time in `/proc`.** Linux has no call that sets those counters. A refusal or a stop would catch `psutil`, which reads that file merely to identify a process, and so most Python models.
An edited copy at `open` would be right for them, and frozen for a program that keeps the file open and reads it again, which is a worse fault than one step back. An exact answer needs that one file to be served by FUSE, and home's nodes have no mount.
A filter could show the keeper each `clock_gettime`, but not those of the raw clock, which make no call.

**Pids.** The old process could be left unreaped, which keeps its number from others and keeps `kill(pid, 0)` true. But its keeper would then stay on a node that the job has released.
A clash needs the node's pids to wrap round to that very number, and a second process that makes the same name from it in the same directory.
Stopping a job whose own command gets such a pid was rejected: with 32,768 pids and a command in each step, every long burst would end that way.
