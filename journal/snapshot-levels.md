# Snapshot levels

## The problem

A rollback could use a snapshot only once every image and 1.5 to 2.5 times its size in shards had been synced. At 125 MB/s that takes 20 to 28 s for each packed GB.
With a silent loss each 30 s, one build kept 0 to 19% of its speed on a disk, and 36 to 58% with that disk in memory. [On separate machines](where-the-time-goes.md) with small ranks, processors bound a snapshot and disks did not.
So a quicker level must spare the disk, and also send fewer bytes.

A first build of this was lost with its machine before it was merged. Its simulator kept 84, 77 and 66% at a loss each 60, 30 and 15 s, and 47.7% at 2 GB. It had left five things undone, which shaped this one:
requested snapshots blocked those in memory, memory was polled and so could still get a rank killed, `status` did not show a fall-back, pages were not reused, and the undo journal's intervals piled up while disks were full.

## The rule

Each snapshot gets a *route* as it begins.

| Route | Code | For |
|---|---|---|
| Memory | Groups of six, which send 1.25 images | Most snapshots by the clock |
| Memory, then disks | The wide code | Requests, resizes, obstacles, and the clock once the disks have rested |
| Disks | The wide code | `suspend` and long moves, whose ranks stand still until it is safe anyway |

On the second route a rollback can use the snapshot once it is in memory. Each holder then writes *the very parts that it holds*, and a fourth vote makes it safe.

- A request takes the disks from a snapshot that nobody asked for, but only once it is in memory itself. A request that fails therefore costs nothing.
- A rollback to memory must leave some safe snapshot whole. Otherwise the job waits for its nodes as before, since memory may prove to be gone.
- A snapshot in memory holds no node. If a drain leaves it no margin, it is not written.
- A node writes its own images first. A snapshot can do without a holder, but not without an owner.
- A rollback to memory lets no held line go, so the console cuts its queue at the mark.
- The job's own files are synced for every snapshot. A standby console may roll back to memory after the first one's host has lost its page cache.

## How the disks get their snapshot

Only the last was built. The others are reasoned.

| Option | Images sent for a safe snapshot | Verdict |
|---|---|---|
| One narrow code, and sync what memory has | 1.25 | A third of a cloud would take the safe snapshot along, which it survives today |
| Take each snapshot narrow, and later code one of them again, wide | 3.5 | A node then holds two shards of one image. Shards come from the owner for as long as the disks take, so one loss spoils the write: at 2 GB and a loss a minute, most of them |
| Separate snapshots that go straight to disks, beside those in memory | 2.3 | It pauses the ranks for a snapshot that no rollback can use for a minute, and an owner's loss spoils it too |
| **Choose the code at the start, and write what is held** | 2.3 | Writing needs no other node, so it outlives losses, drains and rollbacks. Its price is that this one snapshot reaches memory later than a narrow one |

## Where the bytes are

| Option | |
|---|---|
| Unsynced files | No new code, and the kernel can always write them out. But it throttles writers to the disk's rate once a tenth to a fifth of memory is dirty, writes them out after 30 s anyway, and a full disk refuses them. They are the fall-back for a node that is short of memory |
| `memfd` or tmpfs, with a watch on free memory | The lost build. A rank can take gigabytes between two looks, and the kernel then kills the largest process |
| **Anonymous memory under `MADV_FREE`** | The kernel drops such pages before it kills anything, with no I/O and no word from us. They count as available, so they refuse no move. Writing over them costs no fault |
| Parity across nodes' images, as in SCR | It would store 1.5 images where we store 2.25. But [it sends 2](replicas-or-parity.md), and a rebuild reads four. Bytes sent are what costs the ranks' cores |

A page that was taken back reads as zeros. A hash would find that, but only after a whole pass, and a shard is cut and sent from the middle of an image. So each page has a *witness*: the place of one byte that was not zero.
Every read checks the witnesses of its pages after the copy. That costs two bytes and one load a page, and shards in memory need no BLAKE3 at all.

The price is that a node's own page cache competes with its images. A node that has lost pages uses files for a minute, and a snapshot that has lost too many is passed over.

## What it gains

**On a quiet lab, a loss each 15 s leaves 48 to 52%, and misses the aim.** `c39f8553` kept 38 to 42%, but [levels were timed together with other changes](timing-snapshot-levels.md). The other aims have only the simulator's figures, which that one shows to be too hopeful.

`cargo run -p causeway-sim --example burst -- --nodes 48 --minutes 120` has the real leader, but a node's times in it are reasoned: 1.5 s a GB to reach memory with the narrow code and 2.7 with the wide,
at half speed, and 26.4 s to write. These are seeds 0 and 1, just after `ff2926b6`.

| Ranks; a loss each | Aim | Kept | Undone | In snapshots | In recoveries |
|---|---|---|---|---|---|
| 200 MB; 60 s | 85% | 86.2, 86.0% | 5.3, 5.6 | 5.9, 5.7 | 2.6, 2.8 |
| 200 MB; 30 s | 75% | 78.4, 78.9% | 7.8, 7.5 | 8.0, 8.0 | 5.8, 5.6 |
| 200 MB; 15 s | 60% | 67.4, 69.0% | 10.2, 10.3 | 10.5, 10.1 | 11.9, 10.6 |
| 2 GB; 60 s | 60% | 55.7, 58.5% | 17.0, 13.0 | 15.7, 16.2 | 11.6, 12.2 |

So 2 GB misses even there. The narrow code, the disks' rest and the reuse of pages were not timed by themselves.

One run each of `bench/attrition loss-15 --ranks 8 --memory 100 --work 20 --seconds 60 --direct --cores-per-node 0 --disk-mb-per-s 60`, with development builds, ended with the undisturbed run's files.
They kept 49% at `c39f8553` and 78% with levels. **That shows no gain:** the machine's load was near 100 and changing, and they undid 17.3 and 15.7 s.

## What is left

- A job with no copy at home, whose disks finish no snapshot, waits for the node that would take its last safe one along, although memory is whole.
- No node looks whether its pages are still there until it reads them. So `status` may name a snapshot in memory that a rollback then passes over.
- The owner's image still gets a BLAKE3, at 22 ms for 200 MB, even if it is never written.
- A holder's copies of the ranks' code, and the log of temporary files, are still on its disk.

## Checks

The model takes a snapshot in memory while another is written, with a lost node, an emptied disk or a restarted agent at any moment, and drains a holder beside a full disk. Only disks count for its safe snapshot.
With a drain, a full disk and a fault it has 1.15 million states. The other cases of its long test have not been run to their end.
It finds `SafeInMemory`, `MemoryReplacesSafe` and `WriteWithoutMargin`. The simulator's nodes have memory that a restart empties and a kernel may take back, and disks that stall for up to 15 s.
Of 2,400 further seeds, `--mishaps` 10101 and 10143 fail: each gives a node up in haste during a long move, with only a safe snapshot left. [Neither was due to levels](giving-a-node-up.md#two-seeds).
The console's property test has rollbacks to memory. `recovery::levels` runs jobs with a user's settings on disks of 0.1 MB/s, on full ones, through a power cut of all nodes, and after the kernel has really reclaimed the agents' pages.

## Wrong guesses

- We took a slow disk to be harmless once no image waited for it. But the agent overwrote its bookmark at each version of the log, on its one thread, and even that waits for ext4's journal behind the images.
  A node with a disk of 0.1 MB/s stopped answering and was given up. The bookmark and the images' renames now have other threads, and images are synced in pieces of 4 MiB.
- A test expected the safe snapshot after all memory had been reclaimed. The job rightly went to a newer one, which five of six disks had whole.

## An independent check

A tester (a model) that wrote none of this ran three jobs of six ranks at a time, on eight cloud nodes whose disks were slowed to 2 to 8 MB/s. Two jobs drew a random number in each step, so that a replay differs. They chained those into
standard output, appended logs, daily files, renamed restart files and temporary files, and read standard input. The third made seeded file calls, which were compared with MPICH's. Output went to a file, a pipe and `attach`.
The judge found each of five forged errors.

| Tried | Result |
|---|---|
| 22 labs, with up to four faults each, aimed at a snapshot in memory: one to three losses, restarted agents, reclaimed pages, full disks, waves of notices with a power cut behind them, power cuts of the cloud and of all, a killed `run`, `suspend`, `snapshot`, `shrink` and `--abandon` | No wrong line or file in a job that ended with 0 |
| Jobs that 6ecf0dcb had suspended, through the same | They ended right, after the first fault below had stopped two |
| A changed input and a datagram between the safe snapshot and one in memory | The loss of one node chose memory. When the safe snapshot was needed, both jobs were kept with the cause |
| 6,000 new seeds each of `--protected`, `--evictions`, `--keeping`, `--mishaps` and `--offers` | None failed |

Both faults that it found were in old code, which levels have put in the path of the safe snapshot.

- [A temporary file from the newer snapshot's image stopped the rollback to the safe one](bugs/a-temporary-file-from-a-newer-snapshot-stops-a-rollback-to-the-safe-one.md).
- Each snapshot in memory is merged into the safe one's interval of the undo journal, where only home's copy had had merges. One that was cut short left the sum of the ledgers beside its parts. The work then counted twice, and a replay never caught up.
  A sweep with a fault at each call showed that. The sum now names the ledgers that it includes, and replaces the last in one synced step.

It left these:

- While disks are full, held lines go into a pipe after three failed requests, as they did before levels. A later rollback can pass them, and two such jobs ended with the marker and status 1.
- A rollback to memory still waits for a slow disk. It took up to 11.5 s at 2 to 8 MB/s on a busy machine, and had not ended after 10 s at 0.2 MB/s. The cause was not traced.
- The replay of the seeded file calls was sometimes never said to have caught up, at `c39f8553` too. Once, that job was told that another process had changed an input, though none had.
- A lab's power cut loses no unsynced bytes, so only the crates' tests and the simulator cover those.
