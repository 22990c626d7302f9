# Signals among a host's ranks

## The problem

With ESMF's own threading, a rank lends its core and sleeps until a neighbour signals it. Each moved rank has a pid namespace of its own, where that pid means nobody. At first `grow` killed such a job, or
lost a signal and hung it. Then it was refused, and had no snapshots. CESM, UFS and GEOS rest on ESMF.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One pid namespace for the group | It would also cover `/proc`, `process_vm_readv` and inheriting mutexes. But its first process must outlive every keeper, each rank needs a reaper inside for its orphans, and ranks must be tied before they move. A first signal after a rollback would still stop the job |
| Translate pids in the library | It misses raw calls and commands |
| The keeper sends the signal from outside | The kernel then shows the sender as pid 0 |
| A lasting process in each namespace for each neighbour | 16,256 processes on a node of 128 ranks, and signals that are under way at a stop |
| **A stand-in for each signal** | It starts in the receiver's namespace with the sender's pid, and makes the sender's very call. So the pid, user, code and value are the kernel's own |

The keeper sees each signal already. It holds the call while its agent starts the stand-in, and then returns that call's result. Ranks that have not moved still signal directly.

## Exactly once

- A sender cannot be parked inside its call, so at a stop no signal is under way. It is pending in the receiver, or not yet sent.
- A company notes its pending signals only once all of it stands still. None runs on until all have noted theirs.
- A first signal to a rank that is being copied waits, unless both stop in one attempt. If they turn out not to be together, the sender's image is refused.
- An agent could die between sending and answering, and the keeper would ask again. So one child does both, and outlives it.

## Pids that collide

Each namespace hands out pids for itself, so a neighbour's may come into use. A thread is told from the neighbour, since `kill` names processes. The stand-in has that pid too, for a moment in which
a signal the other way would be taken for the sender's own affair and lost. It is known by its process group, which is outside. Two cases are left. If a living command has the pid, a signal to it stops the job.
If the stand-in cannot get the pid, it queues the signal with the right sender, and the code is `SI_QUEUE`. No test provokes either.

## Checks

In the seeded test of groups, random pairs send real-time signals by `kill`, `sigqueue` and raw calls. Each stays pending for a step, so every stop meets some. A lost one hangs its receiver and a second one is left over.
Senders, codes and values go into the digest that is compared with an undisturbed run's.

`tests/nuopc/run` and `tests/adios2/run` took 8 ranks on two hosts through two bursts, a lost node and two returns, at 60 ms and 0.1% loss. Each ran once in its final form, on a crowded machine, so speed was not judged.
Memory is the ranks' proportional set size, the larger of one reading in the cloud and one back at home. It leaves out wrappers, keepers and agents, and Hydra for stock MPICH.

| Model | Data equal to stock MPICH's | Memory, MiB | With stock MPICH |
|---|---|---|---|
| ESMF 8.6.1, with node-shared arrays and its own threading | 204 files | 295 | 400 |
| ESMF 8.9.1, the same behind a shell that waits | 166 files | 306 | 396 |
| ADIOS2 2.12, with one aggregator a host | 214 steps | 97 | 183 |

The first ESMF runs differed in their last files. That was the model's own fault: its shared table had state that its restart files lacked.
