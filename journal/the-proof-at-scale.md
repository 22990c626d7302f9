# The proof at scale

## The questions

1. Do 2,000 ranks keep 80% of an undisturbed run's speed through a burst of 15 minutes, with a notice a minute, a wave, three silent losses and a dead relay, and come home with its bits and files?
2. Do they carry 20 million messages a second for five minutes with default settings, and what is the most?
3. Do 10,000 ranks on nodes of 128 start, join, move, and outlive a notice and a loss?

One machine cannot say. Its nodes share 32 cores, one disk and 32,768 process numbers, and their ports are memory copies.

The smallest cluster for the first is that of [the last such run](where-the-time-goes.md), 232 two-core nodes, which also makes the two comparable. The third fits on 159 of those.
The second needs twice the nodes and eight relays a domain, [as before](traffic-on-separate-machines.md), so those are added only for its minutes.
The scripts are rehearsed on an open lab first, and then on 16 machines. Those ask whether the firewall, a cut cable and a returning node work on real kernels, and whether a node bears 128 ranks.

[The manual](../bench/results/machines.md) has the figures and the recipe. The first question ran once on 245 machines with `d9acee22`. The other two ran once on 255 more and on all 500, with `9b88d818`.

## How the benchmark is driven

| Option | |
|---|---|
| The login machine runs each fault on its victim | Not built: it needs a remote shell, and a firewalled cloud has none |
| The operator's own tools cut nodes, as last time | The faults' times then differ from run to run, and a replacement takes over half a minute |
| Every host works out one timetable, and suffers its own share | Built. A node cuts its own cable with `nft`, kills its daemon and ranks, empties its disk, and comes back under a new name |

The hosts must know which nodes have no rank, or a notice may cost nothing. Asking the registrars before each fault would disturb the job, so `bench/cycle grow` prints the idle nodes once.

## The burst: 61%, where 80% was the aim

The burst's 936 s made 303 steps, which the undisturbed run makes in 567. These are the other 369 s. The first two rows are measured, and the third is reckoned from them.

| | Seconds |
|---|---|
| Three losses. The first shared its step with the wave, the dead relay and a day's output | 155 |
| Four refreshes of home's copy, with the snapshots and notices that fell into them | 81 |
| Other snapshots and notices, a day's output that took 38 s for 18, and quiet steps of 1.96 s for 1.76 | 133 |

**Without the losses the burst would have kept about 73%,** so mending those alone does not reach the aim.

- **The first loss undid 83 s.** A snapshot began at second 813 and the next at 924. Between them came the wave, a day's output, a refresh of home's copy and two more moves. Taking the files back took 9 s of its rollback's 11.5. We blamed their number, but [it was two copies of 1.3 GB](slow-output-and-late-losses.md).
  The other two undid 31 s each, and their rollbacks took 2 s. All three nodes were given up only after 5 to 6 s.
- **Home's copy is not free.** It was refreshed every 130 to 180 s, for 33 to 45 s. During one, which met a snapshot, each home node took in 620 MB and wrote 540, while it ran nine of the job's ranks, and home's relays carried the job's halos too.
  Which of those slowed the job was not separated. The quarter of the link that it may use cost up to 9% of the job's time.
- **A notice alone is cheap.** The three that met nothing else cost 0.3 to 1.7 s, and sent 76 to 83 MB. Last time one cost 10 s and sent 51 GB. Notices beside a refresh or a day's output were mostly free only after 11 to 21 s.
- **A snapshot in memory took 6.4 to 7.6 s with at most a notice beside it, and cost about 3.** Last time one took 19 and cost 9.7. A node's ranks stood still for about a second, and it sent 123 MB, or 226 for a snapshot that goes on to disks.
- **The plan used home too, and gained nothing by it.** It kept 499 ocean ranks there, so the ocean's halos and reductions took 0.55 s a step where the undisturbed run's took 0.14. That run was in the clouds alone, on 176 nodes for 224, and was 11% faster.
  The plan also moved 374 ranks within home, and left east with no spare while five of west's nodes were unused.
- The console twice said that it "cannot use the idle nodes on offer", because "a rank gave no profile". That was not traced. It balanced the job once, by moving four ranks.
- `shrink` began during a refresh, which went on for another 58 s. 22.5 GB crossed, where `grow` had needed 13.6.

The 92% kept under notices is measured against steps that have the periodic snapshots and refreshes in them, and it leaves out the three steps around a day's output. Against quiet steps the same ten minutes kept less.

## Traffic: neither 20 million, nor a low tail with snapshots

- At 20 million with no snapshots, the mean node was 57% idle and the mean relay 50%. The least idle node had 9%, and its host withheld 59%.
- `status` then listed nine ranks apart, as waiting for sends, and seven of those were hot receivers. With the busiest at twice the mean, for eight times, the same load was held with a p99 of 385 ms.
  So hot receivers on slow machines are the likely bound. Such a rank takes 80,000 messages a second, and shares two cores with three or four others and the tunnel.
- With snapshots, 20 million fell 12 s behind within 16 s. That load was therefore not run for five minutes, and the troubles were run at half of it.
- In five minutes at 10 million, all 3.03 billion messages arrived. `report` counted 13 snapshots with 56 s of standstill, and gave 0 for the time lost. The p99 has 13 peaks of over 0.6 s, about 25 s apart.
  The one that lasted 24 s was not traced. Our guess is a refresh of home's copy, whose bytes share the relays with the messages.
- That run's `run` said that a rank "spends 67% of its time waiting for home to open, close or look at files". The program opens no file once it runs. That was not traced.
- A leave took 35 s, as it did [before the port](traffic-on-separate-machines.md). The example settles its accounts with the leavers inside that time, and its share was not separated.
- The five minutes had a dead relay by accident: the row before was stopped while its relay was silent.

## 10,000 ranks: right, and slow to protect

- With 128 ranks on two cores, a snapshot took 14 to 20 s before its ranks ran again, and the daemons had 40% of the cores meanwhile.
- In the clouds its copying then took 95 s. Half of the 55,000 shards had arrived after 31 s and 90% after 48. The last came from nodes whose host withheld 40% of their time.
- A node sent 1.7 GB during that snapshot, and 1.1 GB during the unfinished one. One at home sent 0.35 GB and took 18 s, and the model's own messages are 1.3 MB/s. The wider code explains twice as much, and the rest was not traced.
- The loss came 60 s after the move, when no snapshot had been finished in the clouds. It undid 107 s.
- `shrink` waited 90 s for the snapshot in progress before it stopped any rank, and then sent 28 GB for 13.
- `grow --dry-run` planned for 10,000 ranks in 7.6 s, and refused: the clouds had no more cores than home. So the burst was a `move`, with no standing offer and no spare.

This burst had no quiet step, so `bench/proof` cannot price its events.

## What is smaller or other than the real job

- Ranks have 30 MB or 1 MB, and share cores. The solver makes 2 iterations a step.
- The undisturbed run has no snapshots, and its own placement. It ran after the burst, while the machines for the other two questions were added.
- With over 256 machines, this network delays the first packet to a peer that has been silent for half a minute. That was so for most of the undisturbed run, the traffic and the 10,000 ranks, but not for the burst.
- A dead relay in the traffic rows is a stopped process, whose kernel still acknowledges.
- Stock MPI was not run.

## Wrong guesses and mistakes

- A rehearsal's job was stopped and kept at its end, since the script made the stop file while a replay had not caught up. That is the documented rule. The script now waits.
- The analysis first left out every step with a day's output. The wave, the relay and the first loss all fell into one such step, and seemed to cost nothing. Such a step is now allowed only what it took in the undisturbed run.
  The loss also rolled back past the other two, so this run cannot price the wave or the relay alone.
- The time limit on the 10,000 ranks' third `leave` came just after it, and ended that job before its own last check.

[Another page](tracing-the-proof.md) traces what this run left open, and corrects its guesses about hot receivers and about `shrink`'s bytes.

## The second run's questions

The same three, on the same machines, with what has been mended since. One machine and two small clusters could not answer these either:

4. Do the links still lose a third of their packets while home's copy is refreshed?
5. Does a leave of 500 under load still flood the relays with single frames?
6. How long does each node's share of a snapshot under traffic stop its ranks?

[The second proof](the-second-proof.md) has the answers.
