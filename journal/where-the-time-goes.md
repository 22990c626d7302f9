# Where the time goes

## The question

When 2,000 ranks burst into two clouds on separate machines, which phase is furthest from what those machines could do, and are they then busy, waiting, or held up by a few?
One machine cannot say: all its nodes share 32 cores and one disk, and its ports are memory copies. Fifteen machines rehearsed the scripts twice. Then 243 machines with 530 cores ran the job once.

**The job came home with an undisturbed run's checksum and history file. Its 97 steps took 480 s, where the machines allow 207, and staying at home would have taken 450 to 485.**
The two moves are within 1.5 times their limit. Snapshots are 4 to 6 times theirs, and every other event takes one. Calm steps are at twice their limit, and wait for the slowest node.

## The run

This is one run of a release build of b5b04ca1, with the agents' log lines of `timeline.rs` added. Every setting was the default.

    causeway run --name burst -n 2000 ./coupled --work 100 --memory 30 --real-memory --iterations 2 --history burst.history --stop-file stop
    causeway grow burst east west

It then ran calm, took a snapshot on request, had two notices 41 s apart, lost two nodes 45 s apart, and was shrunk. A lost node had its network cut without a word.

| The machines | |
|---|---|
| Nodes, of two virtual AMD EPYC cores | 56 at home, and 88 in each cloud |
| Relays, of eight cores | 3 at home, and 2 in each cloud. Three registrars and a login host had machines of their own |
| Links | 60 ms and 0.1% loss each way between any two domains, an MTU of 9,000, and firewalls that admit only the relay port |
| A rank's physics | 0.194 processor seconds a step; 0.24 for the slowest 1% |
| A node's port, with plain TCP both ways on all nodes at once | 140 MB/s at the median, and 37 on the slowest |
| Plain TCP from all nodes through both domains' relays, with no delay or loss | 579 MB/s out, and 586 back |
| Disks | A cloud node's was capped at 125 MB/s, and one synced file got 91. At home it got 307 |

`bench/cycle` drove the job, `bench/hosts probe` measured the last three rows, and `bench/hosts sample` read `/proc` on every machine four times a second.
Each rank kept its own clock readings. `bench/phases` puts those together with the daemons' logs. The machines' clocks agree within tens of milliseconds.

## The table

Times are in seconds. "Half, 90%, all" is when that many nodes had finished, counted from the start of the row's work. The shares are percentages of those nodes' cores up to the 90%, and for calm steps and relays over the whole phase:

- **Ranks** and **daemons** compute. The daemons pack, code and encrypt.
- **Sending** is the rest of the busy time: the kernel and the network's tunnel. An idle node shows 3 there. At a start or a rollback it is mostly the making of processes.
- **Stolen** is what the virtual machine's host withheld. It rises with traffic. The sampler took another 1.

| Phase | Took | Limit | Half, 90%, all | Ranks | Daemons | Sending | Stolen | Disk | Idle | The idle wait for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **Start**, to the first step | 5.0 | 2.2 | 5.0, 5.0, 5.0 | 45 | 5 | 10 | 2 | 0 | 36 | Probably the slowest node's set-up: from 4 s on, nearly all are idle | A reduction hides them. Every node had launched its ranks after 0.1 s |
| **Calm step at home** | 4.9; p99 6.1 | 3.5 | 3.7, 4.1, 5.0 | 71 | 4 | 4 | 2 | 0 | 19 | The slowest node | A slower machine. One node was last in 6 of 6 steps, and its physics took 1.27 times the usual |
| **`grow`** | 47.5; stall 33.5 | 25.4 | 32.2, 35.5, 36.3 | 0 | 3 | 7 | 2 | 0 | 87 | Bytes, through home's relays | Waiting for others: their bytes came last, and they were as idle as the rest |
| Its sources | | | | 9 | 19 | 12 | 4 | 0 | 55 | The same | |
| Home's relays | | | | 0 | 11 | 20 | 16 | 0 | 53 | Their ports, which carried what plain TCP does | |
| **Calm step in the burst** | 2.2; p99 2.8 | 1.1 | 1.3, 1.5, 2.0 | 55 | 1 | 4 | 3 | 0 | 37 | The slowest node, and 0.24 s of halos and reductions | A slower machine. In the ocean one node was last in 29 of 40 steps: its physics took 1.2 times the usual, and up to 18% of it was stolen. In the atmosphere, more work: 14 ranks |
| **Snapshot**, until safe | 18.9; five others 15.4 to 21.9 | 3.6 | 14.0, 16.8, 18.8 | 24 | 13 | 13 | 6 | 5 | 38 | The slowest node: its step, its copy, and then its shards | Slower machines, whose cores were full. Three nodes had made 54% of the last 2% of shards |
| What it cost the job | 9.7 | 0.2 | | | | | | | | | |
| **Eviction**, until the ranks run elsewhere | 5.6; 7.8 | 0.8; 0.9 | Two and four targets, within 0.1 | 4 | 7 | 14 | 1 | 0 | 75 | 2.4 and 2.7 s from the notice to the move, then 2.1 s until the ranks stop | |
| Until the node is free | 21.7; 24.7 | The same | 10.9, 14.8, 15.4 | 27 | 13 | 14 | 5 | 5 | 34 | A snapshot of the whole job | As in any snapshot |
| What the first cost the job | 10.1 | 0.8 | | | | | | | | | |
| **Rollback**, from the verdict | 2.5; 3.5 | 0.8; 1.0 | 1.5, 1.7, 2.3 | 4 | 9 | 16 | 2 | 0 | 68 | Not traced. Ranks take 1.2 s to rebuild on cores that are two thirds idle | More work. The spare must first fetch and decode the lost images, and in the second it ended 1.1 s after all others |
| From the loss to the verdict | 2.1; 2.6 | | | | | | | | | | |
| Work undone | 33; 36 | | | | | | | | | | |
| **`shrink`** | 83.2; stall 36.7 | 25.1 | 37.1, 38.2, 38.5 | 0 | 6 | 11 | 3 | 0 | 79 | Bytes, through home's relays | No tail. But one relay carried 98 MB/s, and another 218 |
| Its snapshot at home, before the clouds are free | 40.4 | 3.1 | 29.4, 37.1, 40.4 | 51 | 15 | 10 | 4 | 0 | 19 | The slowest node | Full cores. The last node was 2% idle, and its agent's threads waited 197 s in sum for a core |
| **The whole cycle** | 480 | 207 | | | | | | | | | |

Where a row has two events, its finishing times and shares are the first one's. A step's are those of its physics: the atmosphere's at home, and the ocean's in the first calm spell of the burst.
A step's typical time and p99 are over all ranks, in 6 steps at home and 40 in the burst. The undisturbed run had 1.77 s, with a p99 of 2.18. It was started on 172 cloud nodes, with no snapshots and no stop file.

### How the limits were counted

| Phase | The limit |
|---|---|
| Start | The processor time that the ranks used before their first step, over home's 112 cores |
| A step | 2,000 times 0.194 s, over 112 cores at home or the 352 on offer in the clouds |
| `grow`, `shrink` | The 14.7 GB of packed images that arrived, at the rate of plain TCP through the relays. The ranks held 62 GB, and 16.5 and 17.2 GB crossed |
| A snapshot | The mean node wrote 450 MB, at 125 MB/s. Its 328 MB of shards need 2.3 s of its port. At home the port bounds it, with 436 MB. Another code would have another limit |
| Its cost | Copying a node's 390 MB at an assumed 5 GB/s, and two round trips. All else could run in the 37% of a calm step that is idle |
| An eviction | The node's 92 or 104 MB of images through its port, and three round trips |
| A rollback | The 84 or 114 MB that the spare fetched, and three round trips |
| The cycle | The start, both crossings, 20 steps at home and 77 in the clouds. Snapshots, notices and losses count as free |

## What stands in the way

The cycle took 273 s more than its limit. The seconds here are the excess of rank 0's steps.

| | Seconds | |
|---|---|---|
| 1. Snapshots, and the work that losses undo for want of them | 141 | The two losses 80, events in the clouds 39, and two snapshots at home 22 |
| 2. Calm steps | 110 | 87 in the burst, and 23 at home |
| 3. The two moves' stalls | 20 | |
| 4. The start | 3 | |

**1. Snapshots are too dear to take often, and every event takes one.**

- The clock never called for one in the burst's 290 s, not even in the 25 s between a safe snapshot and the second loss. So each loss undid everything since the event before, and **the job made two steps in 85 s**.
- Over the whole burst it made a step in 3.8 s: 58% of its calm speed, 46% of the undisturbed run's, and 1.2 times home's.
- A notice moved 92 MB, and its snapshot then sent 51 GB in 29,228 shards. That is 550 times as much, and half of it in the cloud that lost nothing.
- Of a snapshot's 18.9 s, 4.1 pass before the typical node stops its ranks: 2.7 in staging, and 1.3 in which it surveys them again. The ranks run meanwhile.
- A node copies its own ranks in 0.6 s, and they stand still for 2.0, since all are let go together.
- The job loses 9.7 s, so most of the cost comes after the ranks run again. On the slowest nodes, daemons, sending and stolen time then take half of the cores, and the rest of the job waits for those nodes. `report` counted 6.0 s, which is staging and freezing.
- In the 8 s after the release, nodes sent 40 MB/s of their ports' 140, waited 1% for their disks and were 22% idle. **So with ranks of this size, processors bound a snapshot, and disks do not.** A level in memory must send fewer bytes, and not only spare the disk.
- In four snapshots in a row, 90% of the shards had arrived after 10.5 to 13.5 s, and the last after 15.4 to 18.8. The same four or five nodes were last each time.

**2. A calm step waits for the slowest node.** Of its 2.2 s, 1.1 are the limit. Unused nodes add 0.15, halos and reductions 0.25, and waiting for slower or fuller nodes most of the other 0.7.

- The plan used 156 of the 176 nodes and kept 6 spares. It put 14 ranks on 72 nodes, and one rank on one. With at most 12 on any, the undisturbed run was 1.25 times as fast. Why the plan chose so was not traced, and the stop file may have a small part in that.
- The node that was last in most of the ocean's steps kept its 13 ranks to the end, beside idle spares. The rule for slow nodes never named it. Moving such nodes' ranks would shorten the snapshots' tail too.
- Causeway's daemons took 1% of the cores in these steps.

**3. The moves are near these relays' limit.** Home's relays sent 575 MB/s for 26 s of `grow`, which is what plain TCP got. The rest of its stall is freezing, headers and the last 3 s.
`shrink` reached 458 MB/s, with uneven relays. More is lost around the stalls: `grow` watches the job for 10.7 s first, and `shrink` holds all cloud nodes for 43 s after its ranks have left them.
The stalls were forecast at 62 and 34 s.

## What is smaller than the real job

- **Ranks have 30 MB, not 0.2 to 2 GB, and pack to a quarter.** A cloud core had about 195 MB, as one rank of the smallest real size would. Larger ranks move the snapshot's limit toward the disk.
- **Cores are shared:** 18 ranks a core at home, and 6 or 7 in the clouds. That slows whatever a rank must answer, such as a survey, and it starves agents more than a rank a core would.
- **The network is a tunnel on the nodes' own cores,** with a round trip of 2 ms inside a domain. A port carries 1.1 Gbit/s, and a relay about 1.5. Real ports would take most of "sending" and "stolen" away, and lower the moves' limits. This run cannot say whether Causeway would follow.
- These machines differ in speed, and their hosts have other guests. Real nodes may have a shorter tail.
- The solver makes 2 iterations a step, where the example's default is 20, and the model writes no daily output.
- The burst lasted five minutes and had four faults, so the period had little time to learn. No relay died, no notices overlapped, and stock MPI was not run.

## Wrong guesses

- We capped the disks because they bound a snapshot on a lab, whose nodes share one. Here nodes waited 5% of the time for them.
- An earlier `shrink` on 500 machines had sent three times its bytes, which made the moves a suspect. These sent 1.12 and 1.17 times theirs.
- The first probe of the ports lost whole streams. A receiver whose clock was a little behind took a stream of the next slot for a stale one.
