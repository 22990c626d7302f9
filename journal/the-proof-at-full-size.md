# The proof at full size

## The questions

1. Does the main job hold at 2,000 ranks on separate, firewalled machines with default settings? It bursts into two clouds, loses a node during the move, then one a minute and a relay, and comes home. Its bits and files must be an undisturbed run's. One machine lacks the cores and the links for that.
2. What do a start, a join, a plan, a snapshot and a file each cost at 10,000 ranks? One machine runs out of process numbers at 5,400.
3. Do the fixes since [the last run of the traffic](traffic-on-separate-machines.md) carry 20 million messages a second?

The third needs 500 machines, and the others share them. A fault that depends on the number of ranks alone would waste that cluster, so 64 nodes first run the same ranks with less work and memory.
Each cluster begins with a small move and a lost node.

The machines, links and firewalls were [those of the last run](traffic-on-separate-machines.md#the-machines). They differ in speed by up to a factor of 2. Each figure is one run of a release build.
A lost machine had its power cut, and came back 15 to 20 s later; a node came back with an empty disk.

## The rehearsal, at 00990746

Home had 16 nodes, so 62 ranks shared each core. Every first try failed.

| Run | What happened | Cause |
|---|---|---|
| 2,000 ranks of 8 MB, with a shared file and losses | The job stood still for 195 s, and `grow` was refused | We guessed a deadlock between staging and a snapshot. But the job had stopped at its first record of MPI-IO, whose cost grew as the square of the ranks. Fixed |
| The same with no files | `grow` staged for 55 s before its stall of 54. A `shrink` that lost a node ran again after 37 s, and returned after 123 | [The ranks starved their agent](an-agent-among-many-ranks.md). Fixed, but such an agent still takes 1 GB |
| A loss in that burst | It undid 75 s, and no snapshot came in the next 45 | [The period](the-period.md) counted the move as time without a loss. Fixed |
| 10,000 ranks | They never started, and the job failed after 187 s | A node's share of pids had one a rank, and its keepers' threads took them. Fixed |

## The main job, at 16549714

    causeway run --name model -n 2000 ./coupled --work 200 --memory 30 --iterations 2 \
        --shared-file 48 --tile-files 48 --output burst --history burst/history --stop-file stop
    causeway grow model east west
    causeway shrink model east west

Settings were the defaults, but for live output, by which steps were timed. Home had 121 nodes, and each cloud 177.

**It came home with the checksum and all 20,003 files of an undisturbed run. It did not pay.**

| | Seconds | |
|---|---|---|
| At home | 0 to 26 | 4.28 s a step, or 841 steps an hour |
| `grow`, 62 GB | 26 to 77 | A stall of 49.6 s, where 271 was forecast. 70.9 GB crossed |
| Nodes are lost | 80, 165, 225, 285 | Each was given up after 5 s. The rollbacks took 3.2, 1.7, 1.9 and 5.3 s, and 1, 6, 4 and 3 steps were done again |
| A relay is lost | 200 | No step shows it |
| The burst, until its first output | 77 to 267 | **780 new steps an hour: 0.93 of home's** |
| `shrink`, 64 GB | 325 to 409 | A stall of 49.4 s, where 49.6 was forecast. 83.1 GB crossed, with a day's output among it |
| The whole cycle | 434 | 473 steps an hour. Never bursting would give about 770, if output costs the same at home |
| Undisturbed, started on all nodes with no snapshots | | 1.81 s a step: 2.4 times home's speed. A day's output, 20,000 files and 1.3 GB, took 21 s |

The first loss was meant for the move, which ended 3 s too early for it. So only the rehearsal's `shrink` has lost a node in a move of 2,000 ranks, and that job's bits were not compared.
Stock MPI was not started: its launcher needs a remote shell or proxies that run commands, and neither was allowed on these machines.

Where a minute between two losses went:

| | Seconds |
|---|---|
| About 13 new steps | 23 |
| Snapshots: five, each of which made two steps 3 s longer | 15 to 25 |
| Steps done again | 7 to 11 |
| Waiting for the node, and the rollback | 7 |

- A snapshot costs about 6 s of steps here, though `report` counts 2.6. Two cores pack, code and send 180 MB, and the tunnels use the same cores. We suspect that the period follows the smaller figure: Young's formula gives 27 s for 6, and the job chose 12.
  With that period the burst would still make only about 1.1 times home's speed. Snapshots must become cheaper, which needs changed pages only or cores to spare.
- The wait for a silent node was 5 s, and on the lab it is 1. It follows the delays that nodes have shown, and these are noisy. That was not traced further.
- Home's copy stayed at the move's snapshot for the whole burst of four minutes.

## 10,000 ranks

`bench/programs/pulse.c`, and `examples/elastic.c` for the join, on the same machines.

| | Aim, s | Seconds |
|---|---|---|
| Start, to the first step | 5 | 1.8 over three domains; 1.7 at home |
| 2,500 join 7,500; they leave | 3 | 2.0; 1.4 |
| `grow`'s plan | 15 | 4.4 |
| A snapshot | 10 | 4.7, 5.1 |
| A file each | 5 | **7.5**. All pass through one console |

The plan's forecast of the stall, 0.7 s for 13.7 GB that are mostly equal pages, was not put to the test.

## The traffic

The command is [the last run's](traffic-on-separate-machines.md#the-machines). A run of 6 s at 4 million a second came first, so the links were warm. A sender sheds what is over a second late. Every message that was sent was accounted for, in all runs.

| 20 million a second are offered for 60 s | Carried, million a second | Shed | p50 and p99 across, ms |
|---|---|---|---|
| Default settings | 17.9, where the last run had 7.1 | 10% | 74, 1,376 |
| Buffered sends, and no snapshots | 19.998, where the last run did not end | 0.012% | 53, 123 |
| Buffered sends; 500 ranks join 1,500, a relay dies, and they leave | 11.4 of about 16 | 28% | 188, 7,733 |

The aim is all of it with a p99 of 70 ms, by default, so it is missed. Nothing collapses any more. With default settings, the p99 was 90 to 100 ms in the best seconds and over 1 s in most, which we put down to snapshots: each holds the ranks for about as long as the example's open sends last.
In the last row the join took 7.2 s and the leave 32.6, with stalls of 1.8 and 6.5. Why the leave is so slow under load was not traced.
