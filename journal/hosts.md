# One table of hosts

## The problem

A program learns who shares its machine in many ways, and each had its own answer. `MPI_Comm_split_type` called every rank alone, so that
it could move. The host name and `gethostid` were the first node's, and the processor's name the present one's. The standard allows each by itself,
and [caveats.md](caveats.md) said that no promise was broken. That was wrong, since programs combine them. All of these ended with status 0, at home, with no move:

| Program | Stock MPICH | Causeway |
|---|---|---|
| ESMF 8.6.1, which counts by `gethostid` and shares by `MPI_Comm_split_type` | 1,600 cells updated | 400 |
| A node's first rank stages a file in `/tmp` | 80 of 80 sums right | 43 to 50 |

Two more came from ties that nobody saw. `grow` said done and then killed a job whose ranks signal each other, or lost a signal and hung it.
A move took a rank out of its container's mounts.

## Options

| Option | Result |
|---|---|
| Make every answer say "alone" | Consistent, and all ranks move. But a node's table is then held once a rank (1,030 MiB for 184), and it needs namespaces on every node. It is kept as `--ranks-per-host 1` |
| Tell the present truth (`CAUSEWAY_REAL_NODES`) | Programs ask once, so two answers from two times disagree. Deleted |
| Fix hosts as ranks start, true to the nodes | Chosen. A job that never moves sees what it sees under stock MPI |

The table is a field of each seat, set by the job's log as it takes ranks in. A separate map in the job would have been smaller, but needs its own
rules for forgetting and for worlds that a rollback brings back. Seats have those already. It costs about 13 bytes a seat on the wire.

`gethostid` is not the machine's. The C library's comes from the host's address, which is 127.0.1.1 on many machines and the same in two domains
with one private range. A hash of the name would collide once in 2,000 jobs of 2,000 nodes, so hosts are counted.

## Ties

**Signals.** A flag in the sender, read by the survey, leaves a window: a first signal between the survey and the commit goes to the stopped copy and is lost.
So the sender asks its agent before the first signal to each pid. The agent records the tie in the keeper, makes the sender wait while the receiver is
stopped, and looks again after each image. Seccomp would also see raw calls, but a rank at home is not watched until its first move, by when ESMF has long been signalling.

**Ties last for life.** A program that makes and removes a segment in every step has nothing to show between steps. `grow` would succeed, and the next step stop the job.

**System V: a wrong guess.** At first any `shmget` tied the whole host, since its id may be sent round. The first NUOPC run was then refused: UCX makes and removes
a private segment as it is loaded, so this would have pinned every program that conda builds. Now a key ties, and so does the use of another's id.
That leaves parted ranks that each make a segment and get the same id from their two kernels, so that one takes its own for the other's. Each rank therefore keeps only
ids with its own remainder.

**Small hosts' keys** are translated, and have no IPC namespace. K keepers would have to meet in one, and without root in one user namespace too.

**Containers** are found by the agent, which compares the first line of the rank's `mountinfo` with its keeper's. A variable with the keeper's namespaces would be lost to `env -i`.

## Smaller things

- A rank's own name is resolved by standing in for `getaddrinfo`. A bound `/etc/hosts` would cover static programs too, but needs a mount namespace for every such rank,
  and is one more file that differs after a rollback. Answering with `localhost` was rejected: `getfqdn` would give all hosts one name.
- `causeway_node` first went through the common entry of MPI calls, which delivers late errors to handlers. The independent check's client calls it under its log's lock, its handler logs,
  and the job hung. It now runs no handler.

## The check

`tests/nuopc/run`, on ESMF 8.9.1 with six ranks and default settings, at 60 ms and 0.1% loss: two bursts, a lost node, two returns and a restart in 87 s, on four cores of a loaded machine.
All 80 netCDF files were stock MPICH's.
