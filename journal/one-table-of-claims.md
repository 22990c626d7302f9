# One table of claims for temporary names

## The problem

After a move, each node had its own copy of a host's temporary directory, and a keeper compared copies at each use: by size and time, by digest, by open
descriptors, with leases, notices and replicas. Four rounds of testing each added cases. Eleven bugs stayed open, of which nine lost data or answered wrongly, mostly with status 0.
They had one cause. Two copies were in use at once, and some call changed one of them where no comparison looked: a `write` on an open descriptor, a record lock, a leaver's last append.

## Options

| Way | Verdict |
|---|---|
| More cases | Each fix of the last two rounds had opened another bug |
| Serve every temporary directory | A model reviewer tried it by adding `--files`. All 13 open scripts became right, and 7 fixed ones wrong: their ranks began on two nodes with different directories under one path. 512 nodes would also be 512 servers |
| **Serve it only where it is proved shared** | Chosen for that case. From a cloud 60 ms away, making, writing, reading and removing 4 KiB took the reviewer 156 to 175 ms for 68 to 70, and 64 MiB 2.3 to 2.8 s for 0.3. So `--scratch` opts out |
| Keep the table on the host's first node | Its ranks would need no network. But that node is often the first to be switched off, and then a second authority is needed |
| Invalidate readers at a write, as a cache protocol does | Fewer stops. It needs a message to every reader, which must wait through cuts, and an open descriptor cannot be invalidated |
| **Readers or one writer, in the console** | Chosen for a host's own directories |

The proof of sharing is a marker file that every first node sees, and one of them must be another machine than the console's. Otherwise a job on one node,
whose `run` is there too, would open that node's disk to the clouds.

## What the rule had to leave room for

| Ordinary pattern | What a plain "readers or one writer" does | So |
|---|---|---|
| `if (!exists(d)) mkdir(d)` on all ranks | The first look claims the absent name, and the `mkdir` clashes | A look is checked, and claims nothing. Only an `open` or a lock can read later with no call |
| `mkdir -p` after parting | Two writers | The table keeps "is a directory, with this mode". Every other node makes it and holds a read claim, and its `mkdir` gets `EEXIST`, so there is one winner |
| A scratch file each, in one directory | Both change the directory | Making a name writes that name alone. A listing is checked against each name in it |
| Fortran opens inputs `O_RDWR` | Two writers | The first `write` claims. So cloud ranks' filters now show writes, as home's always did. For what came before the watch, a file whose status is older than the host counts as unwritten |
| `mkstemp` at each step | The table grows for good | Each new name releases up to two that have gone, if no other rank has ever claimed them and no image can hold them |

A listing of a directory in which a neighbour has a file now stops the job, and so does `rm $TMPDIR/mine.*`. The old code completed such listings, with about 400 lines that had had five bugs.

## Where claims live

The first plan rebuilt the table from the ranks' ledgers. A ledger lacks static commands' files and locks, and a keeper cannot append to it: the rank may hold its
lock while it waits for that keeper. So each agent logs what its ranks were granted. That log goes into an image's note, so it moves and rolls back with the rank, and a new console asks the nodes for it.
Only a leaver's claims need a file in a detached job's spool.

## Instances

Ranks of two hosts used to share a node's directory, with marks for who had which subdirectory. Now every rank that is away from its first node has its host's instance, which also gives
`--ranks-per-host` its directories. I had missed two costs:

- An agent without root needs a user namespace for the mount, and the keeper is then inside it. It could no longer answer for the user's other groups, and a project's file came back from a move with the wrong one. The agent now reads and sets owners for such a keeper.
- A restorer opens mapped files that its agent has found equal on the node, and the instance covers those in `/tmp`. The keeper copies them in.

A model tester then found the worse one. The usual job script collects results from each node's disk afterwards. It found nothing after small hosts, whose instances were deleted, and old versions
after a job that ended in a cloud, both with status 0. Keeping the instances and saying so would have left the old versions looking like results. So each node now sends what its ranks have claimed to their first node, before it
reports them gone. A walk of the instance would not do there, since it also holds the stale files of ranks that have moved on. The limit of 256 MiB a node is for programs that never delete their spill.

## What the property found

The design was reasoned out first, and passed the lab's cases. The seeded property in `crates/state/access` then found seven wrong answers in it within ten minutes:

| Seed | Fault | Fix |
|---|---|---|
| 20 | A rank removes a file, moves to a node with a stale copy, and its next image carries that copy home | Whatever a restore has put in place is checked against the table |
| 45 | A claim that came along was taken as granted, though its directory had not been made on the new node | Only names that exist there count |
| 2551 | Asking to read returned the rank's older write claim, which a move had made contested | A grant holds only what was checked |
| 3853 | A failed rename left a claim, which then hid that its directory had been made elsewhere | No claim is relied on while the directory is missing |
| 5100 | A stale file arrived beside a rank that relied on its read claim | That is a clash too |
| 14378 | `mkdir` of a name that the rank had removed skipped the check for readers | It is a write |
| 49983 | A claim that had not followed its rank still pointed at a node, where a rollback then put a stale copy | Such a name is barred everywhere |

With those, 300,000 seeds pass, both of random calls and of ordinary jobs, which must never be stopped.

The first version also asked the table about each of a mover's own files. Reading 6,000 of them took over a minute on a 10 ms link. The first answer now lists all that the rank holds uncontested.

## The contended lock

A served `mkdir` lock took a second a turn. The waiter's node answered `EEXIST` from its cache of names, which only a message or a second ends, and a lock's holder sends no message.
A node now asks again in the background whenever it answers for a directory that is under 10 s old and that it has never entered.

## What names do not show

Three wrong answers were left, each where a file is reached without the name that was checked.

**Links.** An `open` that truncates was allowed over a file that had stayed behind, since it needs none of the old bytes. But at home the new bytes would show under each hard link, or
at a symbolic link's target. The census and the first node's report now give the number of links, and a change is stopped unless the rank has brought that many names.

**Open descriptors.** A keeper sees no `read`, and nobody sees a load from a mapping.

| Way | Verdict |
|---|---|
| Refuse the move, or the `open` | Models keep staged inputs open, and must need no option |
| A lease on the original, which holds the script's `open` back | Only for the owner, not on every file system, and the kernel breaks it after 45 s of a cut |
| Send the new bytes | They can come after the read |
| **Ask afterwards** | Chosen. One question a second for a rank that has such files, and one that its image and its exit status wait for. That adds a round trip to the stop of such a rank |

Comparing by name would stop a job whose script only removes or replaces the file, which a descriptor never notices. So the first node's agent holds the original open, up to 512 of them.
The keeper cannot tell whether a change came just before the rank's `close` or just after, and stops the job in both cases.
One gap is known: a file that is changed and then removed before the agent first holds it, about a second after the move. Stopping for every missing original would stop rollbacks after a lost disk.

**Listings.** A keeper notes the names that the user's other processes have in a listed directory, and a rollback compares them. The job's own names are left out, since the undo takes those back.
A moved rank's looks had been noted nowhere, though its replay may run at home, where it asks nobody. The first node now notes them as it answers.

## Seals

The author of the section above (a model) read four more wrong answers out of the code. All four showed at the first try, with status 0.

| A script | The rank found |
|---|---|
| Writes and removes an open file just after the move | The old bytes |
| Rewrites a file and sets its time back, as `cp -p` may | The old bytes. A move home then put those in place of the script's |
| Changes, removes or makes a name that the moved rank has written | Its own bytes |
| Removes a file that the job has read, before a rollback or a move home | The file |

**The rule now:** a name that a moved rank uses must be, on its first node, as the rank left it or took it over. That is judged by a *seal*, the inode number and time of change, which no program can set. A removal is a change.

The image notes the seal while the rank stands still, so no time passes unwatched. That replaced the agent's held descriptors, with their thread and their limit. The price is a stop where none was needed: for a `chmod`, or for
the removal or replacement of a file that is open or was within two seconds. A digest [now excuses the `chmod`](bugs/a-chmod-of-a-staged-input-stops-its-moved-reader.md), and an input [is checked as it is closed](bugs/removing-an-input-just-after-its-last-use-stops-a-moved-rank.md).

A rank's own names are checked afterwards too, so a `write` waits for nobody. An overwrite takes a new seal, at one round trip unless the name was used in the last two seconds. Its image and its exit wait for one round trip if it has lately used any temporary file. With a dead first node that first cost 10 s at the exit, and 10 more for the delivery, which now gives a silent node 2.

The job breaks seals itself when a rank comes home or delivers, and a rollback makes the rank forget that. So the first node keeps a mark with the attempt. After a later mark, or if the image is a snapshot from that node, only a file that is not the job's counts as a change.

Read from the code and not closed: a script's write into, or removal of, the job's own file goes unseen in just those two cases, and a rollback on the first node overwrites it.

## Who may deliver

A ticket never expires, because a job may run for months, and it cannot be withdrawn, because the first node may have left the job and hear no more of it. Agents may not ask the registrars.
So before each batch of a delivery the first node asks the console whether the sender has one of its ranks. Questions come at every look, so the console's word for those lasts 10 s, and a first node that is still in the job needs none. While a console is being replaced, the node answers "not yet": silence would pass for a machine that is off.

## Not built

A clash stops the job. Reuniting the two ranks would be gentler: `Clash` names the other member, and the call has not run, so the keeper can wait there for a move.
