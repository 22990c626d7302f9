# The second proof

[The questions](the-proof-at-scale.md#the-second-runs-questions) were those of the first, after [its tracing](tracing-the-proof.md). The build was `6f6ae191`, and [the figures](../bench/results/machines.md) are beside the first run's.
It took 3.06 million core-seconds. Every result that was compared was right, and nearly every aim for speed was missed.

## The two runs are not a comparison

- **The hosts were busier.** They withheld 7% of a cloud node's time in the burst, for 3%. Quiet steps took 2.32 s for 1.96, with the same processor time for the physics.
- **We gave the login machine two cores, where it had had eight.** It serves the job's files, and was 10% idle during the first day's output. Such a step took 37 and 49 s in the undisturbed run, for 18 and 22.

Both slowed the undisturbed run, which raises the share that the burst keeps. Against the first run's 1.87 s a step, this burst would have kept 55%.

## The burst: 78%, where 80% was the aim

The 936 s made 278 steps, which the undisturbed run makes in 731. The first two rows are measured, and the third is the rest.

| | Seconds | The first run |
|---|---|---|
| Three losses, with the snapshots and notices in their steps | 87 | 155 |
| Refreshes of home's copy, with the same | 41, in one | 81, in four |
| Other snapshots, notices, four balancing moves and a day's output | 77 | 133 |

- The plan put all ranks in the clouds, and quiet steps were as fast as the undisturbed run's, 2.32 s for 2.35. Last time they were 11% slower.
- No loss undid much more than half a minute. The wave cost 0.5 s, and the dead relay nothing that shows.
- Snapshots were dearer. Their freeze lasted 1.1 to 4.4 s, and once 9.8, where most had taken about 1. In one of the slow ones, 90% of the nodes had their ranks copied 3 s after the order to stop. Whether that is the small login machine was not traced.
  The last shards came from nodes with 10 to 37% of their time withheld.
- The nodes that were free only after 9 to 28 s each met a snapshot, the refresh or the day's output.

**The cycle's 1.41** is due to `shrink` as well as to slower steps. It began as the second day's output was being written, and that step took 96 s. With the first run's 57 and 89 s for the two commands, the same steps would give 1.53.
The machines for the other questions were being added meanwhile.

## The link still overflows

During the refresh 106 of the 383 MB/s that the clouds' relays sent were dropped, which is 28%. In the first run that was a quarter to a half. `shrink` lost 14% for 17%, and that of 10,000 ranks 25% while its images crossed.
Home's relays again had about two of their eight cores withheld. **So the change to the link's rule did not cure this, and no run on real machines shows that it gains anything.**
The model had warned that a port which stands still for longer than its queue lasts overflows under every option. The controller's trace was not on. The next step is a trace of one relay at this scale.

## Traffic: not even 5 million

The first run held 10 million for five minutes. This one carried about 40% of that in its last two minutes, and was stopped.

| At 10 million | This run | The first |
|---|---|---|
| A node's time withheld, mean | 16 to 20% | 7% |
| Nodes with over 40% withheld | 53 to 62 | 10 |
| The worst relay's cores withheld, of eight | 4.3 | 2.8 |
| The least idle node | 2% idle, with 48% withheld. It took in three times the mean, so it had a hot rank | 12% idle |

The mean node was 59% idle in both. That fits [the slowest machine setting the pace](tracing-the-proof.md#20-million-messages-a-second). In the one run that ended, the median across was 74 ms, the p99 was 5 s within domains as well as across,
and messages of ordinary pairs took at most 451 ms from their posting. So senders were late, and paths were not slow.

**That does not rule a regression out.** The link's rule, the deferring of probes and the pacing of snapshots had all changed. Only the earlier build on the same machines could have told, and there was no time for it.

- A rank stood still for 0.26 s in a snapshot at the median, 0.68 at the 90th percentile, 1.4 at the 99th and 12 at worst. That is of 12,000 stops. It fits the first run's peaks of 0.7 to 2 s. Copying then took 11 to 71 s.
- **The leave's stall is gone, at half the load:** 0.9 s for 11.5. The one relay whose samples we have handled at most 50,000 packets a second in it, and resent under 10 segments a second.
  The command still took 19 s, and two other leaves were refused because their ranks had not gathered in 30 s. The example lets ranks go only once it has received all that they sent, so its backlog is the likely cause.

## 10,000 ranks

- Images were coded and not copied. A cloud node sent 1.0 GB for the snapshot of `shrink`, for 1.8. But there were 130,000 shards for 65,000, the daemons had 30% of the cores for 23%, and the snapshot took 54 s for 74.
- The clouds again finished no snapshot in the 60 s before the loss, which so undid the whole burst.
- The notice was sent 19 s late, since its timetable reached the machines late. The loss came 11 s after it, and the rollback ended its move. The node was cut off at its 30 s, which cost a second rollback.
- Starts and joins were slower than last time, and were not traced.

## Mistakes

- The login machine was also one of home's relays under traffic, and its two cores were full. We killed that relay 132 s into the five minutes, and gave the later rows from a relay's machine. Home then had seven.
- A run that is stopped at its time limit is kept, which took 90 s for the first. The resizes at 10 million and the row with a silent relay each began straight after such a stop, and may have shared the machines with it.
- A refused leave ends the benchmark and leaves its job running. Two rows then could not start, and one of 15 million was cancelled.
- We tried the highest load first. Looking at the machines' withheld time would have sent us to a lower one, with time left for the earlier build.

## Was the traffic a regression?

Only machines whose links are real tunnels showed the fall, so one machine cannot say. The question is whether `6f6ae191` carries less than `54a9007f`, the build before the changes to links, probes and snapshots, on the same machines.
The smallest run with the same load on each node and relay has 600 ranks at 5,000 messages a second on 150 nodes, with three relays a domain. The two builds run in turn, three times each.

| The p99 across domains over 30 s, ms | First | Second | Third |
|---|---|---|---|
| `6f6ae191` | 176 | 3,408, and not held | 176 |
| `54a9007f` | 205 | 2,621 | 160 |

**The two builds do not differ at this size.** Each had one run in which it fell seconds behind, and those two runs were neighbours in time, which fits busy hosts. All 99 million messages of each run arrived. The run took 200,000 core-seconds.
It cannot show a regression that needs 2,000 ranks, or more than 30 s.
