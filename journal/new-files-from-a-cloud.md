# New files from a cloud

## The problem

Daily output and coupling took a third of the reference cycle's burst, which was its [largest loss](timing-the-port.md). A machine too busy for timing can still count round trips:
`examples/coupled` ran with 16 ranks on 8 cloud nodes, hardly any work and a round trip of 200 ms, with one habit at a time.

| Habit, with its option | Round trips that it adds to its step |
|---|---|
| A shared record of MPI-IO, `--shared-file` | 0.3, after 9 for the first |
| Forcing, `--forcing` | 1 or 2 |
| The coupler's blocking sends, `--coupler` | 4 for a rank. The coupler itself needs 32, but has a model day for them |
| Ten small files a rank, `--tile-files` | **30 to 31** |

Five of the ten are opened with Fortran's `status='new'`, which is `O_EXCL` and must wait for home. So the least is 6: one to learn which names are free, and five.

A preloaded timer named the calls that waited, and a line for each request showed why.

1. An exclusive creation may be the taking of a lock, so its answer puts all that the node knew in doubt. The next path then asked for its directory, and then for the free names: three round trips a pair of files, and not one.
2. The kernel keeps a directory locked while FUSE makes a file in it. A node's ranks therefore take turns, and each one's doubt also cost the other its knowledge.

## Options

| Option | Round trips | |
|---|---|---|
| As it was | 30 to 31 | |
| Behind the creation, ask again for the directories on its way and for its name | 25 to 28 | Home sent a census only with a name that was free, and this one had just been taken |
| The same, and the question insists on a census | **13** | Chosen. Renames already asked for a census, and now renew their way too |
| Let a creation raise doubt only in its own rank | Not built | It saves nothing once the way is renewed, and ranks of a node can tell each other things through memory |
| Report success before home has answered, and stop the job if the name was taken | Not built | It would turn every contended lock file into a stopped job |
| The keeper makes the file at home before the kernel takes its lock | Built later | See below |

The first wrong guess was that a fix for wrong answers had brought [an old stall](bugs/each-new-file-in-a-subdirectory-waits-for-home.md) back. Plain creations never waited. Why earlier releases lost less to exclusive ones was not traced.

## The kernel's lock

N ranks of one node that each made F exclusive files in one directory, or renamed F, waited for N times F round trips. That was 10 here, and would be 38 s at 60 ms on a node of 128.
We had thought that plain creations were spared. They are not once a directory is too large for a whole census: each rank's first lookup then waits under the same lock.

| Option | |
|---|---|
| Answer `CREATE` with `ENOSYS`, and give home's verdict in the `OPEN` that follows the kernel's `mknod`, outside the lock | The mount no longer sees `O_EXCL`, and it does nothing for renames |
| Give each thread an alias of the directory, with a lock of its own | Open files would show the alias in their paths |
| The keeper has the file made, and lets the call go on to the kernel | If a directory on the way is renamed meanwhile, two files are made |
| The same, and the mount tells the kernel that the name is still free | That unhashes the entry of a neighbour who has just opened the file, whose `/proc/self/fd` then says "deleted" |
| **The keeper has the file made, opens it as one that exists, and hands the descriptor over** | Chosen. Reading an extended attribute carries the order, since that takes no lock. From Linux 5.19 no signal takes the caller out meanwhile, which had been our objection |

A rename or removal needs no second step. To the kernel it is another node's change, which is harmless unless the file is open there, and such a call stays with the kernel. So does every order that fails, since it has changed nothing.
`mkdir` still takes turns. An order goes by the keeper's rights, so at first a Landlock rule that a rank had given itself in a cloud did not bar it. The filter now shows `landlock_restrict_self`, after which the kernel makes and removes that rank's files again.
Renames and links at first went on by the keeper's rights, since the kernel can let two nodes both succeed with one rename, and that would hit any rank that has once run a sandboxed command, such as `xz`.
But a rename that the program had forbidden itself then succeeded. Now the keeper notes which processes have entered a sandbox, and leaves only their renames, and their descendants', to the kernel.
Those can lose that race, and get `EXDEV` between two mounts. A descendant that outlives the process which entered is not recognised. Asking the kernel for its verdict alone would need a call injected into the thread.

`bench/console --awaited-files 5` has 8 ranks a node and 60 ms. These are development builds in turn, on a machine at a load of 50.

| Seconds | Before | After |
|---|---|---|
| Five exclusive files a rank | 2.89, 2.94 | 0.87, 0.80 |
| Five renamed files a rank | 5.37, 5.17 | 1.24, 1.51 |
| 10,000 plain files in all | 3.34, 4.37 | 4.15, 6.37 |

The last row was the price of a thread, two files in `/proc` and three more requests for each file. So a plain creation within 25 ms of the last is now left to the kernel. One that waits there ends the streak.

With 128 ranks asking at once, a census behind each file would be gigabytes a day. Each mount now has an allowance of names a second, and gets only a family's when that is low. This was reasoned, and not measured.

## The console's ceiling

A tester (a model) had seen 630 to 1,880 files a second, and 100 to 230 MB/s. `bench/console` showed that the machine had set both. The busiest thread took 0.4 to 0.5 s a GB, so nothing was changed for bulk.
A small file costs about 170 system calls, and no function of ours stands out in its profile. Each of its five calls and five replies was also a message of its own, and waking threads was a quarter of the console's time.

| Change | By itself |
|---|---|
| Replies that nobody waits for go with the next | 8,210 writes to the network became 933, for 1,600 files under `strace`, which slows the console and so favours batches |
| Such calls wait 2 ms for each other in the mount | Not measured alone. With both, the busiest thread took 0.44 and 0.70 s for 10,000 files, and 0.74 twice before |
| A file's description asks the journal about its links only if that can have one | Six system calls became four |

The console's total stayed at about 1 ms a file, so 10,000 a second would take ten of this machine's cores. Each file leaves two records in one directory, and one thread removes them, at 0.1 ms a file. That is the next bound.

## A full directory

Each census of a directory that had changed read all of it again. Beside 150,000 older files, as a week of tiles leaves them, 640 new ones cost the console ten times as much as in an empty directory. With a census behind each exclusive creation that would have grown worse.

| Option | |
|---|---|
| Add the console's own changes to its last reading, and trust the directory's times for the rest | Wrong: another process's name can fall between the two looks at the times, and a rank would be told that it is free |
| Follow the directory with `inotify` | Chosen for directories of 200 names or more, from their second reading, on the console's own disks. The kernel queues a report before the change's call returns |
| The same on a file server | Wrong: no report comes of another client's change. There a directory is still read again |
| Send a mount only the names that are new to it | Not built. A census of one family is already small |

A report only marks a name, which is then looked up: an exchange of two names comes as two renames, and would otherwise leave one of them missing. A queue that overflows brings a new reading.
The unit test compares the census with a listing after each of 200 rounds of random changes.

## A second reading

A tester (a model) tried for a stale answer and got none, in one run with a rank at home, two on one cloud node and one on another.

| Trial | Checks |
|---|---|
| A random rank makes, removes and renames names in a directory of over 2,300, while all make exclusive files there. After a barrier each opens those names. Every 25 rounds the directory is removed, renamed or loses its parent, and is made again. Four rounds add 18,000 changes, more than `inotify` queues | 6,000 opens |
| With no message, an `O_EXCL` lock guards a counter and a chain of names in two directories, of which one is often renamed or replaced. The lock lies above it, beside it, or in the large directory | 360 turns |

By reading, home runs a connection's calls in order, so the renewed way is never older than the creation. A removed directory's watch ends before its inode number can be used again.
