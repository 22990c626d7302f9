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

It does not see a change of mode or times, a removal before the host's first move, or an empty directory from `mkdtemp`.

## The node's list

A tester (a model) showed three writes that no ledger had: [a former neighbour's](bugs/a-moved-rank-misses-what-its-former-neighbour-writes-on-its-nodes-own-disk.md),
[an ended rank's](bugs/a-moved-rank-misses-what-an-ended-rank-wrote-on-its-nodes-own-disk.md), and [that of a command with no library](bugs/a-moved-rank-misses-what-an-unseen-command-wrote-on-its-nodes-own-disk.md).
One file for each host in the agent's state directory ends them. It has a ledger's form, and the census copies it into the ledgers, so images carry it.

| Who adds to it | What |
|---|---|
| The library, on the rank's first node | What it puts in its ledger. Handing the ledger over at the end was the first idea, but a killed rank hands nothing over |
| The keeper of a watched rank | What any of its processes is about to write. Before the watch a command with no library is unseen, and only [the inventory](#the-inventory) has its file |
| The agent | What a rank of a parted host is about to write on another node. That call waits until all of the host's nodes have the name |

A keeper stops a rank that uses a name of the third kind, or one below it, or lists its directory. A stop at the write would catch each rank that keeps a log of its own there.
To ask the console's table at each look would cost a round trip for each miss of a search path. Telling costs one for each new name, and a look only reads the list's end.

**The price:** parted ranks that append to one log there are stopped. A name counts even after its file has gone. The write rules out a rollback to any earlier snapshot, [unless the user allows it](#keeping-the-job).
A rank that joins the host on a node where it has no other is not told of earlier names.

## Directories

At first a second `mkdir` was stopped like any other use, [which lost an ordinary job](bugs/parted-ranks-that-make-one-directory-on-their-own-disks-lose-their-job.md). Now a notice says that its name is a new directory, and a keeper makes that before any call which needs it.
A removal or renaming of such a directory is told as a write, so a lock that is freed stops its next user. The hard part is a race, in which exactly one `mkdir` must succeed.

| Option | Verdict |
|---|---|
| Each tells, and gives up if it then has the other's notice | Both can give up. Nobody holds the lock, or does the winner's work |
| The console's table, as for temporary names | Read, and not built. A restore marks each claim outside a temporary directory as had by no node, so a rank's own `mkdir` and `rmdir` would stop it after a rollback |
| The first node decides | It may be switched off |
| A node contends if its own notice is the first in its list, each answer says so, and the lowest number wins | Chosen. No later record changes who contends, so all learn of the same rivals, and it needs no further message |

`membership/tests/own_disks.rs` checks three ranks, one move and nodes that hear of it late, in about 13,000 states for each of 12 settings. Each of its six rules is needed. Two of them were missing from the first version of the notice:

| Hole | Rule |
|---|---|
| Two nodes write one name at once. Each had checked its list before the other's notice came, so both `O_EXCL` calls succeeded | The writer checks again after telling. Both may then be stopped |
| The teller has not heard of a move, and tells only the source, after that has copied its list into the mover's ledger | An answer names the nodes that the answerer knows of |

The model takes it that a target knows the job before the source's last census. It has no lost nodes, removals or joiners.

## Snapshots

At first they were refused too. A tester (a model) had ranks append one word to a log there as they began, and killed a node. The release before rolled back and gave 0. With the refusal the job was lost, and it could not be suspended either.

So the snapshot is taken. Like one that needs a large local input, it is not called safe, and `run` says which node it needs. The image lists each name with its size and time.

| Where it is restored | Outcome |
|---|---|
| On the same boot | Nothing is checked. The disk has what an undisturbed rank would find, and a rank's own later write already rules the rollback out |
| After a reboot, or on another node | Each name must be on that node's own disk with that size and time, as after `cp -a`. It then holds the host there. Otherwise the job is kept, with the name |

## Keeping the job

A stop usually comes before any snapshot has followed the write, and [the job was then lost](bugs/a-job-that-is-stopped-after-a-write-to-a-nodes-own-disk-is-lost.md).

| Option | Verdict |
|---|---|
| Hold the call until a snapshot is safe, and stop then | Not built. A thread in a watched call takes no signal, so it cannot be frozen. It would not help a loss either |
| Undo the write | Not built. It needs a journal on each such disk, and its node may be gone |
| Count the write as an effect outside the job, with its directory as the address | Chosen. The job is kept, and the user looks at that directory and resumes with `--may-repeat` |

A replay may read the lost course's bytes there, or append twice. So `--may-repeat all`, which users have given for sockets, does not cover it. A job with no snapshot at all still has nothing to keep.

## What a script has staged

A file that a script has put on such a disk [looked absent after a move](bugs/a-moved-rank-misses-what-a-script-staged-on-its-nodes-own-disk.md). A refusal was built and run: a file of the user's there holds the host once a rank has *opened* it.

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

So no remedy seemed both complete and free of an option for ordinary jobs. `--scratch DIR` says which directory is meant, and is right.

## The inventory

Those options all judged at the move, or asked at the look. The one that was overlooked lists at the move and judges at the look. Each census on a host's first node walks its own disks, and puts the hashes of the user's names into the ledgers.
A keeper elsewhere stops a call at a listed name that its node lacks, and a listing that lacks one. So a leftover that nobody uses holds nobody, a miss along a search path costs one hash for each part, and the first node may be switched off.

| Case | Rule |
|---|---|
| A directory is missing | It is made, if the node's own disk can have it, so `mkdir -p` on an earlier job's leftover works. A look for what is not in it there is right anyway |
| The call replaces the file unread, or the rank has seen the name here and removed it | No stop |
| Hidden names | Left out. No cloud is shown a home directory's, so `~/.ncrc` would stop each netCDF program there |
| `/usr`, `/etc`, `/run` and most of `/var` | Left out. Hosts differ there, and root owns all of it |
| A large disk | The walk opens no further directory after 16,384 names. One that it has not opened stops a rank only if it is missing |
| A network's file system | Never touched: the types come from `mountinfo` |

The walk's time on a real node's disks has not been measured.

## Asking the first node

The inventory [missed a later file, and a namesake of equal size](bugs/a-moved-rank-misses-a-later-or-newer-file-on-its-first-nodes-own-disk.md). So a rank that has left now asks its first node about each name that it misses, lists or opens to read, wherever the user can write on an own disk there.
It is stopped if that node has a file of the user's that it lacks, or other bytes. The inventory still decides [once that node is off](bugs/a-moved-rank-misses-a-later-file-once-its-first-node-is-off.md).

Asking had been turned down for three costs.

| Cost | What limits it |
|---|---|
| A round trip for each miss | The inventory says which directories the user can write, so the system's software, a network's file system and the job's directories cost none. A Python in a local home directory does pay. That was not timed |
| A cloud can probe the node's disks | It gets answers only about names of the kind that its inventory has. It is never told whether it has guessed a small private file, so a cloud's namesake of one with another time stops the rank |
| The node may be off | The first question on each node then waits for 10 s, or 1 s after a notice |

Copies with different times are compared once for each rank, 32 MiB at a time. One digest of a large input could take over 10 s, and would then pass for a node that is off. The first node keeps its digests, since all of a host's ranks ask.

A directory that a former neighbour has told of is left to the rule for `mkdir`. To make it here because the first node has it could leave that race with no winner.

## A tester's reading

A tester (a model) that wrote none of this tried it as root, with a tmpfs for each node's disk. Each case ran once or twice.

| Tried | Result |
|---|---|
| A parted rank removes an input that both nodes have, and its former neighbour looks | **It was still there, with status 0.** A removal is now told like a write |
| Two ranks have moved together. One removes a staged directory, and the other looks | **Its keeper made the directory again, with status 0.** For a file it was stopped. The removal now goes into the node's list, which all keepers read |
| The new node has an input of that name with another size | It was read. The inventory now has sizes. At first that also stopped a feed which a script had changed on both nodes, so only a file that is older than the inventory counts. [Times were tried too](bugs/a-moved-rank-misses-a-later-or-newer-file-on-its-first-nodes-own-disk.md) |
| Home directories that differ, with `~/.local`, `~/bin` and `/opt/tool/bin` on the first node alone; Python, numpy, Perl, git and a login shell | No stop, at home or in a cloud |
| `LD_LIBRARY_PATH` has `/opt/tool/lib`, which only the first node has | Each command was stopped, since the keeper made that directory without its parent. Mended at home. A cloud can make none, and still stops it |
| `PATH` goes through a link that only the first node has, or a cloud rank looks at a `$HOME` that the console's host lacks | Stopped, and left so |
| Each rank removes the shared directory at its end | [Stopped](bugs/parted-ranks-that-each-remove-one-directory-on-their-own-disks-are-stopped.md) |
| 300 `mkdir` races, with six agents killed and started again | One winner each |
| A node is lost under `--may-repeat DIR`, after an append there | The rollback runs, and the replay is stopped at the file's new state. With `--feed DIR` too it gives 0 |
| Two nodes read an input that each has with its own time, and one is lost | The rollback is refused, as in the release before. With equal times it runs |

With 20,000 names on the disk and 16 ranks on the node, a snapshot took 0.75 to 0.95 s, against 0.34 to 0.47 s with none, on a loaded machine. The record was formatted for each rank, and parsed twice only to learn its node.
Without that it took 0.39 to 0.56 s, against 0.20 to 0.27 s, under less load. So the walk about doubles a small job's snapshot, and each rank's ledger gains some 0.6 MB.

`a_rank_that_has_moved_on_is_stopped_at_what_a_former_neighbour_has_written` is as strict as it was: the case that it lost now has a right answer, which the next test demands. The script for `mkdir` passed even if that call failed, and now does not.

## A test of the questions

A tester (a model) that wrote none of the asking tried it with Python, whose `$HOME` and `PATH` were on each node's own disk. Each case ran once or twice, on a machine loaded three times over.

| Tried | Result |
|---|---|
| Questions that take over 2 s for one call | [**The call never ended.**](bugs/a-call-never-ends-when-the-first-nodes-answers-take-seconds.md) Mended |
| Listing 16,000 names | **8 s.** Each `getdents64` asks, and the first node judged the whole way to each name again. It now takes 2 s, and still grows with the square of the names |
| Looking for a stop file there | 2.5 ms at home, and 72 ms over a round trip of 60 ms, each time |
| At home: 40 modules from that disk, numpy, commands, and a small private file of which each node has a copy | No stop |
| In a cloud: the standard library, numpy and commands | No stop. Reading data or modules from that disk fails the job, as any path does that is not served |
| The first open of 1 GiB that each node has with its own time | 1.1 to 1.4 s for the first rank, and 0.4 to 0.5 s for the next, from memory. Each rank reads all of it, and again after each move or rollback. `cp -p` spares that |
