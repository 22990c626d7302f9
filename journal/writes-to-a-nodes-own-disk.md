# Writes to a node's own disk

A tester (a model) had a rank write a restart file on a local disk that no option named. After a move the rank found none, began afresh, and the job gave 0, in 3 of 3 runs.
No image carries such a file, and a cloud's view shows the console's disk, not the first node's.

## The rule

While a node's own disk has something that a host's ranks have written outside the job's and the temporary directories, that host has no move, and its snapshots restore only where that is. Caches do not count.

The library enters such a name in the rank's ledger. The census copies it into the ledgers of the host's other ranks, since they may look for the file too. Each rank checks its ledger at each survey and at each stop.
"Own" is `Disk::of`: a local type of file system that is not listed as shared. So a home directory on NFS or Lustre is not concerned.

| Option | Verdict |
|---|---|
| Carry the file | That is `--scratch`. Doing it unasked would need the guard, the claims and the delivery for every path |
| Hold the host for life, as a message queue does | Not built. Fortran opens its inputs for writing, and a spill file is removed. So the record has the seal of an untouched file, and only what still exists and has changed counts |
| List the file as open for writing, for the target to check | Not built. Neighbours would leave, and no copy of the file could ever stand in for it |
| Ask which disk it is only at the survey | Not built. In a cloud that look would count as the program's. The record names the node's boot for the same reason |
| Fail the agent's census | Built first. The refusal then read "it does not answer its agent". The census now hands the records on |

Exempt are `__pycache__`, `.cache`, `$XDG_CACHE_HOME` and `/var/cache`, whose loss is harmless by convention, and bare directories under `.config`.
With `$HOME` on such a disk, a Python import that compiles a module there, numpy, an OpenMP team and the making of a netCDF-4 file each had a snapshot and a move with no option (one run).

IPython's profile, and a file put where CUDA keeps its cache (`~/.nv`), do hold the host.

It does not see a change of mode or times, a removal, or an empty directory from `mkdtemp`.

## The node's list

A tester (a model) showed three writes that no ledger had: [a former neighbour's](bugs/a-moved-rank-misses-what-its-former-neighbour-writes-on-its-nodes-own-disk.md),
[an ended rank's](bugs/a-moved-rank-misses-what-an-ended-rank-wrote-on-its-nodes-own-disk.md), and [that of a command with no library](bugs/a-moved-rank-misses-what-an-unseen-command-wrote-on-its-nodes-own-disk.md).
One file for each host in the agent's state directory ends them. It has a ledger's form, and the census copies it into the ledgers, so images carry it.

| Who adds to it | What |
|---|---|
| The library, on the rank's first node | What it puts in its ledger. Handing the ledger over at the end was the first idea, but a killed rank hands nothing over |
| The keeper of a watched rank | What any of its processes is about to write. [Before the watch](bugs/a-moved-rank-misses-what-an-unseen-command-wrote-before-it-was-watched.md) a command with no library is unseen |
| The agent | What a rank of a parted host is about to write on another node. That call waits until all of the host's nodes have the name |

A keeper stops a rank that uses a name of the third kind, or one below it, or lists its directory. A stop at the write would catch each rank that keeps a log of its own there.
To ask the console's table at each look would cost a round trip for each miss of a search path. Telling costs one for each new name, and a look only reads the list's end.

**The price:** parted ranks that both make one directory there, or append to one log, are stopped. A name counts even after its file has gone. The write has ruled out a rollback to any earlier snapshot.
A rank that joins the host on a node where it has no other is not told of earlier names.

## Snapshots

At first they were refused too. A tester (a model) had ranks append one word to a log there as they began, and killed a node. The release before rolled back and gave 0. With the refusal the job was lost, and it could not be suspended either.

So the snapshot is taken. Like one that needs a large local input, it is not called safe, and `run` says which node it needs. The image lists each name with its size and time.

| Where it is restored | Outcome |
|---|---|
| On the same boot | Nothing is checked. The disk has what an undisturbed rank would find, and a rank's own later write already rules the rollback out |
| After a reboot, or on another node | Each name must be on that node's own disk with that size and time, as after `cp -a`. It then holds the host there. Otherwise the job is kept, with the name |

## What a script has staged

A file that a script has put on such a disk [still looks absent after a move](bugs/a-moved-rank-misses-what-a-script-staged-on-its-nodes-own-disk.md). A refusal was built and run: a file of the user's there holds the host once a rank has *opened* it.

| The rank, in one run each | Without it | With it |
|---|---|---|
| Reads the staged file, moves, and looks again | Wrong | Refused, rightly |
| Moves, and then first looks for it | Wrong | Wrong |
| Reads a staged input once, at its start | Moves | No move, no snapshot |
| Imports a module from a local disk | Moves | No move, no snapshot |
| Makes a netCDF file, with `~/.ncrc` on a local disk | Moves | No move, no snapshot |

It ends half of the bug and catches three ordinary cases, so it was dropped. The other ways were reasoned about, and not built.

| Option | Why not |
|---|---|
| Refuse while the node has any file of the user's on its own disks | A rank's later looks are unknown, so nothing narrower is sure. It needs a walk of `/`, and any earlier job's leftover or a local home directory would hold every job |
| Stop at any name that is absent after a move | Each search along a path, as by the loader or Python, meets such names |
| Ask the first node about each absent name | This is possible, and right while that node answers. It costs a round trip for each miss, makes a home rank wait for another node, and lets a cloud probe all of a node's disks, where a ticket now opens only temporary directories. After a drain or a loss nobody can answer, and the choice is again one of the two above |

So no remedy is both complete and free of an option for ordinary jobs. `--scratch DIR` says which directory is meant, and is right.
