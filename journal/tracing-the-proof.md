# Tracing what the first proof left open

[The first run at scale](the-proof-at-scale.md) missed its aims for traffic and was slow at 10,000 ranks, and did not say why. This page traces those misses from its samples of every machine, which give processor time, bytes, packets and TCP's
resends twice a second. The traffic rows had no timeline in their logs. The second run has one.

## A link that overflowed home's relays

**How we knew.** The bytes that all machines sent, less those that they received, are what the network dropped. That was under 10 MB/s in calm seconds. In all five refreshes of home's copy, and in `shrink`, it was 100 to 200 MB/s, and once 360,
of the 450 to 700 that the clouds' relays sent. So the links lost a quarter to a half of their packets for half a minute at a time, and the job's messages to home crossed the same ports.
The worst refresh came while home's relays had 1.7 to 3.6 of their eight cores withheld by their hosts.

The link's model overflowed no path by over 6%, so we asked 17 machines, with the controller's trace on. On calm hosts the link lost about 2%. With 32 busy loops on home's relay it lost 8%, and the trace showed why.

**The cause.** A loss was excused if the receiver had been late by a millisecond, since its socket might have overflowed. The link then gave up half of the share lost, regained half of that, and grew on. A virtual machine is always that late.
The trace had one such cut every 0.17 s for seconds, at an allowed rate of 350 to 625 MB/s of which about 100 arrived. Growth of up to 5% a round balances those cuts at a loss of about 30% (reasoned).

The model now has a receiver that stalls by itself, on a path whose delay jumps by 10 ms. These are one, two and six links on 2 Gbit/s. The last column is the worst case of an older test, whose senders also wait for a processor.

| A loss within a second of the last | Overflowed, % | Share of the path | Starved senders' share |
|---|---|---|---|
| Is excused too, as before | 5.0, 8.5, 8.2 | 0.86, 0.94, 0.94 | 0.36 |
| Counts as any other, with rests (a run 5 s longer) | 1.4, 2.1, 2.3 | 0.79, 0.73, 0.83 | Not run |
| Costs its whole share, and nothing is regained | 2.8, not noted, 5.9 | 0.88, not noted, 0.93 | 0.34 |
| **And 7% more** | 1.0, 1.2, 1.5 | 0.92, 0.94, 0.89 | 0.32 |
| And the rate is held to 1.3 times what arrives | 0.9, 1.3, 1.5 | 0.91, 0.92, 0.89 | 0.17, which fails that test |

The p99 of small messages on six links fell from 2,570 ms to 100, since one link had been starved by the others. Senders that wait for a processor pay with 6 to 21% of their rate.
A port that stands still for longer than its queue lasts still overflows by 5 to 15% in the model, with every option.

**No small cluster showed the 30%.** On 31 machines, with four relays sending to one, the old rule and the last of the table lost 0 to 8% after their first seconds, and the new one no less. The nodes probably supplied too little. So only the second proof could say what this gains, and [it showed no cure](the-second-proof.md#the-link-still-overflows).
The two clusters took 64,000 core-seconds.

## Snapshots under traffic

| Peak | Cause | Evidence |
|---|---|---|
| The one of 24 s | A refresh of home's copy, and a snapshot straight after it | For 11 s home's relays took in 130 to 160 MB/s each, for 50 when calm, and 100 to 300 MB/s were dropped. The cloud nodes' messages fell to 40% of their rate. Home's nodes then wrote 130 MB each |
| The other twelve, of 0.7 to 2 s | Ranks stand still while they are copied, and a node's ranks all wait for its slowest | Each of the three that we looked at is in the second in which the daemons' share rises from 5% to 17%, one before the shards flow. No node's or relay's rate of messages dips for a whole second |

A lab of 72 ranks at 3,000 a second, on a busy machine, had each rank stand still for 40 to 250 ms, and that second's p99 across was 205 to 238 ms. No rank waited for the mark.
Among 473 machines some have over half of their time withheld. A quarter of all messages go to 63 ranks, so three slow nodes with such a rank make the p99 (reasoned).
Only a copy that does not stop the rank would cure this, and [that was not built](what-a-snapshot-costs.md#the-buffer).

**The images hold no buffer that needs no saving.** That lab's packed to 2.1 MB, of which 2 are the example's own ring of sends, whose contents are random. The node's shared rings are left out. At 2,000 ranks they had about 5 MB, by the bytes sent.

## Resizes under traffic

| The leave of 35 s | Seconds | Traffic meanwhile |
|---|---|---|
| Until the vote of `causeway_pending` has passed | 9 | Under a fifth of its rate |
| The example works off that backlog, and settles its accounts | 6 | Up to three times its rate |
| `causeway_adopt` | 13 | None |
| The leavers drain and exit | 7 | Uneven |

These are read from the nodes' rates of bytes, so the borders are good to a second. **The example's share is at most a fifth.** The join's 8.7 s had two such troughs.

**The cause.** In each trough the nodes were three quarters idle. But east's relays handled up to 117,000 packets a second, for 54,000 under the full load, with a fifth of the bytes. Their daemons waited for a core for over a second each second,
and their TCP resent up to 400 segments a second, for none.

A rank that scatters has its frames deferred, so that they share packets, but not while it is in a blocking call. Only confirmations were exempt. In an elastic job each rank owes every peer a receipt, and sends it within a second once its own traffic stops.
That is four million frames, and each leaver adds a ledger for each peer. Late answers then bring probes, which were not deferred either. A home node sent 0.3 MB/s for 12 s, which is about what its ranks' budget of probes allows (reasoned).

Receipts, ledgers, probes and their answers now stay deferred, and count toward scattering. A rank with under 128 such frames between two waits sends them at once, as before.
Labs of 480 ranks never showed the stall, so this too rests on [the second proof](the-second-proof.md#traffic-not-even-5-million).

## 10,000 ranks

**A cloud node sent 1.7 GB because its images went whole to five or six holders.** The logs have 5,384 images with six holders and 4,616 with five. Among 39 nodes the leader chose groups of six or seven with one data shard, which is replication.
It put a shard's fixed cost at 1 MB, by estimate, and knew the images' 2.2 MB only rounded down. 5.54 copies of 280 MB are 1.55 GB, and the model's messages are the rest. Home's narrow code sends 1.25 times as much as the images have.

The two snapshots give that cost. A node spent 15 processor seconds on 633 shards and 350 MB at home, and 49 on 709 shards and 1,570 MB in a cloud. So a shard costs 9 ms and a megabyte 27, and a shard is worth 330 kB.
With 256 KiB the same job gets groups of 13 with five data shards, which send 2.4 images in 12 shards. By those costs that saves a third of the time. The burst's images of 2,000 ranks are large enough to be coded either way.

The copying took 95 s because its last tenth came from nodes with 40% of their time withheld, which had 3 to 8% idle.

**`shrink`'s 28.1 GB** were 17.5 of images, which is what had gone out; about 5 of the model's own messages between the clouds, while the command waited for a snapshot; and 3.8 that were dropped at home's relays, as above.
The first page's 13 was too low. The other 1.8 are headers and parity, by difference.

## 20 million messages a second

**Hot receivers' processors were not the bound.** The 63 nodes that received the most were 49% idle, and the others 56%. None of the eight least idle had a hot rank. Those had 24 to 59% of their time withheld by their hosts,
and the worst sent only two thirds of its share.

Every rank sends to every other, and the example has at most 8,192 sends open, which it collects oldest first. At 10,000 a second, one peer that confirms 0.8 s late therefore stops every sender. The job goes at the pace of its slowest machine.
Hot ranks then show in `status`, since they have the most to catch up on. A quiet node spent 0.72 cores on 40,000 messages a second each way, of which 0.27 were in its ranks, 0.12 in its agent, and the rest in the kernel and the tunnel. We changed nothing.

## Wrong guesses

- We first took the link's loss for chance loss that it had learnt to expect. The trace had no such step.
- We expected large images, from the library's kept copies and rings.
- The first comparison on 31 machines timed the wrong refresh, and the one before it gave a switch a value that it refuses.

## Seen and not traced

On the 17 machines, six ranks of 600 MB came home to each node of 8 GB. The snapshot that followed failed, with "cannot get the image of rank 7 (from home-3: No such file or directory)", and `shrink` ended with the clouds still held.
We guess that the kernel had taken an image's pages back.
