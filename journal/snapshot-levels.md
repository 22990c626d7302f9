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

## Checks

The model takes a snapshot in memory while another is written, with a lost node, an emptied disk or a restarted agent at any moment, and drains a holder beside a full disk. Only disks count for its safe snapshot.
It finds `SafeInMemory`, `MemoryReplacesSafe` and `WriteWithoutMargin`. The simulator's nodes have memory that a restart empties and a kernel may take back, and disks that stall for up to 15 s.
The console's property test has rollbacks to memory. `recovery::levels` runs jobs with a user's settings on disks of 0.1 MB/s, on full ones, through a power cut of all nodes, and after the kernel has really reclaimed the agents' pages.

## Wrong guesses

- We took a slow disk to be harmless once no image waited for it. But the agent overwrote its bookmark at each version of the log, on its one thread, and even that waits for ext4's journal behind the images.
  A node with a disk of 0.1 MB/s stopped answering and was given up. The bookmark and the images' renames now have other threads, and images are synced in pieces of 4 MiB.
- A test expected the safe snapshot after all memory had been reclaimed. The job rightly went to a newer one, which five of six disks had whole.
