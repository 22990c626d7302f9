# Ports, disks and rough paths in the lab

The lab's links had only even loss, a domain had no rate at all, and all hosts wrote to the machine's one disk. So snapshots starved the registrars, as they do at no real site, and nothing could show what a node's disk of 125 MB/s costs.
Reordering and bursts had been tried with a C program on each relay's route, which took one packet at a time and had no seed.

Figures are from `bench/lab`, in three runs of a development build on 32 virtual cores at a load of 60.

## Paths

That program's five treatments are now conditions of the delay line. Each is off by default and then draws no random number, so old tests lose the packets that they lost before.

| Treatment | Choice |
|---|---|
| Reordering | A writer sleeps until its next packet is due, so a held packet would hold all behind it. Held packets have a writer of their own. All are held equally long, which keeps that queue in order too, with no heap |
| Jitter | One draw for a batch. With one for each segment, and order kept, every batch would arrive at nearly the greatest delay |
| Bursts | They begin at independent times, by a generator of their own. A Gilbert-Elliott chain steps by packets, so its bursts would be short on a busy link and endless on an idle one |
| A size limit, and a limit on a host's packets | They are judged for each segment of a batch, as loss is |

A seed fixes the draws, and not the traffic. Two runs lose the same packets only if they send the same ones in the same order.

## Ports

The kernel's token bucket sits on both ends of a host's cable. A delay line for each host would have cost two copies of every packet and several threads a host, and could not push back on a sender as a card's queue does.
One TCP connection between ports of 10 Gbit/s carried 8.8, 9.1 and 9.5 Gbit/s; headers allow 9.56.

## Disks

Twenty disks of 125 MB/s are more than the machine's disk gives, so the bytes must be in memory. Only the last option was built; the others were reasoned.

| Option | Verdict |
|---|---|
| A tmpfs, with delays in the daemons or in a preloaded library | It measures a guess of what a disk does, and misses write-back and mapped files |
| A FUSE file system for the state directory | Every call would cross FUSE, and the product treats such a file system as a network's |
| A loop device on tmpfs, throttled by a cgroup | Version 1 does not charge write-back to its writer. Either version leaves state on the machine when a lab is killed |
| `null_blk` or `ublk` | This kernel has neither |
| **ext4 on a loop device, whose file is served over FUSE from a `memfd`** | Chosen. The page cache, the journal and `fsync` are real, and FUSE sees only the disk's requests. It needs root |

The loop device hands over one request at a time, so a disk that answered each at its exact time would idle while threads wake. It therefore takes writes 20 ms ahead, and a flush waits for all of them. No time is saved up, so nothing is ever synced sooner than the rate allows.

| 500 MB to each of 20 disks at once | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| MB/s of the slowest and the fastest, with `fsync` | 90, 98 | 117, 120 | 118, 120 |
| A registrar's synced append meanwhile, ms | 1.6 | 0.8 | 0.4 |

The first run's shortfall was not traced; it was the first to touch that much of the virtual machine's memory. One disk alone wrote 119 MB/s and read 111. The writer fills the page cache before the disk starts, and reads are not taken ahead.

One trap shaped the mounts. If the process that serves a disk also held the last mount of its ext4, then on `SIGKILL` it could wait in the unmount for its own answer, for good. So each host mounts its own, and the supervisor's end makes those fail and go.
The price is that a disk's files can be seen only from its host, and that the kernel logs write errors as a lab ends.

A disk has no latency and no limit on requests. `lab kill` is no power cut, as before: what the page cache holds is still written.
