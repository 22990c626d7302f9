# Whose nodes they are

## The problem

Three faults had one root: a plan knew the job's own ranks and the live nodes, and nothing of what else was on those nodes.

| Seen | Cause |
|---|---|
| `shrink` put ranks on `home-2` and `home-3`, which another job had been started on | "A release opens the whole of home" was a rule of the planner |
| `released_nodes` named a node on which another job ran | The list was the request's, copied |
| One home node with 100 MB free made every `shrink` be refused | The plan judged by total memory, the target by free memory, and a second try made the same plan |

Looking for their siblings found more. `move`, `join`, `grow home` and `MPI_Comm_spawn` left the allocation too. A refused `shrink` still
listed its nodes as released. `grow --spread` and `move` stumbled on a full node as `shrink` did. An offer outlived its ranks, so a cloud
that the job had left with `move` could still block every resize by being cut off.

## What a job may use

| Option | Verdict |
|---|---|
| Ask Slurm | Only home has it, and the registrars would need its tools |
| Store the named nodes as a standing offer | A `grow home` would then confine an unconfined job, and releasing the last would free a confined one |
| Keep other jobs off any named node | Two jobs on standing agents may well name the same node |
| **Log the named home nodes with the job** (chosen) | One field, and one function that the planner, spawns, snapshots and rollbacks all ask |

A job with no allocation may use all of home, other jobs' allocations included. Preferring the rest was considered and dropped: with 511
of 512 nodes allocated, it would have put a whole cloud's ranks on one node.

An unused offer is dropped, so a drain or a rollback never takes an idle cloud node that the job was not given. The price is that ranks
double up until the next `grow`. The other way, no node could be called free while any job had once been offered it.

## Free memory

| Option | Verdict |
|---|---|
| Try again without the node that refused | A round trip for each full node, and the refusal is text that may also be the source's |
| Put free memory in each node's listing | 2,000 nodes would report a number that is always changing and nearly never wanted |
| **Ask the candidates while the ranks are surveyed** (chosen) | No added wait unless a node is silent, and then 2 s. Such a node is left to judge for itself |

Moves that are dealt by count are then mended, largest rank first, and not planned afresh. A `shrink` with one full node thus needs no watching.

A target whose disk is full is still found only by its refusal. `drain` takes such a node out of the way.

## Overlapping resizes

The registrars hold a request for 3 s behind another, but the other then commits and the request is stale, so it was refused anyway. Waiting
has to happen before planning. The command now does that, and plans again if it is overtaken. Rank numbers are the one thing that must not be
read afresh, since `leave 8-15` would then remove other processes.
