# Relays and links

    cargo build --release --workspace --bins --examples
    bench/relays [--block-udp] [CASE...]

Hosts at home send to hosts in one cloud, on the [lab](../../docs/lab.md): three relays a domain, 60 ms, 0.1% loss each way, 10 Gbit/s and a 20 ms
queue, unless a row says otherwise. Messages have 150 bytes, and their latency runs from when they were due. Every message and block is checked.
A run lasts 6 s, of which the first 2 are left out, and each cell gives three runs. [The network](../../docs/network.md) describes the two carriers.

The machine has 32 AMD EPYC virtual cores and ran one case at a time, but its host has other tenants: it waited for 0.1, 0.6 and 0.3 cores' worth of the host's
processors in the three runs. The commit is `862f1c7`, and `84ab7e9` for TCP.

Rows marked † are of `75feef8`, on an idle machine of the same kind. All others are older than [the forwarder](../../docs/network.md#deferred-frames) and its use of all links.
[The journal](../one-forwarder.md#against-030) compares the marked cases with 0.3.0.

## Fast links

These are of `d0945d61`. All later sections are older than its event loop and its further flows. [The journal](../fat-links.md#on-an-idle-machine) compares the two.

| Case | Aim | Result | Small messages' p50 and p99, ms | |
|---|---|---|---|---|
| `one-relay-8`: M a second, on eight cores | 12 | 2.3, 2.6, 3.4 | | missed |
| `one-relay-jumbo`: at an MTU of 9,000 | 12 | 2.9, 3.5, 3.7 | | missed |
| `bulk`: Gbit/s of 10 | 8 | 7.6, 7.7, 7.8 | 70, 58, 74; 214, 284, 309 | missed |
| `bulk-25g`: of 25 | 20 | 16.2, 15.8, 15.6 | 55, 54, 49; 94, 106, 101 | missed |
| `bulk-policed`: each flow held to 1.25 | 20 | 14.4, 14.2, 14.3 | 77, 73, 56; 342, 179, 151 | missed |

## Small messages

In ms. The aims are a p99 within 10 ms of the one-way delay, and a p99.9 within a round trip of it.

| Case | p99 | p99.9 | Wide-area bytes a byte | |
|---|---|---|---|---|
| `light`: 20,000 a second | 33, 33, 32 | 34, 34, 34 | 1.85 | met |
| `loss-0`: a million a second | 35, 32, 32 | 44, 34, 33 | 1.20 | met |
| `loss-1` | 33, 35, 34 | 34, 37, 34 | 1.29 | met |
| `rtt-30`, 1% loss | 19, 19, 19 | 19, 21, 19 | 1.29 | met |
| `rtt-160`, 1% loss | 84, 86, 84 | 85, 88, 85 | 1.29 | met |
| `stopped`: beside a flooded host that is paused | 33, 33, 34 | 33, 34, 36 | | adds nothing to `loss-0` |
| `mpi-60`: 16 MPI ranks at 10,000 a second, hot receivers, 1% loss | 35, 36, 35 | 36, 37, 37 | | met |
| `mpi-30` | 20, 21, 21 | 21, 22, 22 | | met |
| `mpi-160` | 85, 86, 86 | 86, 88, 88 | | met |
| `mpi-dead`: `mpi-60` with a relay dead | 35, 35, 35 | 36, 36, 37 | | met |
| TCP, `light` | 104, 104, 92 | 109, 143, 107 | 1.7 | missed |
| TCP, `loss-1` | 415, 502, 149 | 470, 602, 176 | 1.19 | missed |

On TCP each loss costs a round trip, and at 1% its rate is unsteady: the third run carried 40% of the load.

## Capacity and faults

| Case | Aim | Result | |
|---|---|---|---|
| `one-relay`: p99 at 2.5 M a second, on four cores | 40 ms | 33, 35, 33 | met |
| `one-relay-full` †: the most messages a second | | 2.97, 3.12, 3.21 M | |
| `three-relays-full`, at 20 Gbit/s | 2.5 times one relay | 8.6, 7.3, 7.7 M: 2.7, 2.3 and 2.0 times that commit's 3.2, 3.1, 3.9 M | met in one |
| `overload`: twice what 1 Gbit/s carries; the share of the link that is messages and their mesh headers | 90% | 92% in each | met |
| Its queue in one relay, sampled once | 20 ms | 7, 7, 8 | met |
| `mpi-kill`: the worst delay | 500 ms | 166 in each; on TCP 209, 254, 227 | met |
| `mpi-pause` | 500 ms | 356, 352, 356; on TCP 532, 455, 451 | met, but for one run on TCP |

Each pair of hosts keeps to one relay, so with eight senders the busiest of three carries 40%, which allows 2.5 times at most.
With twelve senders (`three-relays-many`) it carries 35%, and they reach 8.6, 7.8 and 8.3 M. Six relays, their senders and the delay line also share the one machine,
and the rate falls when its host withholds processors.

## Bulk data

The aims are 80% of the link, and at most 10 ms added to the p99 of small messages beside it, which is 33 ms alone.

| Case | Gbit/s of checked data | Small messages' p50, ms | p99 | |
|---|---|---|---|---|
| `bulk`: 16 streams | 9.0, 9.0, 9.0 | 33, 33, 33 | 41, 38, 75 | latency missed in one |
| `bulk-one`: one stream | 8.7, 9.0, 9.1 | 32, 34, 32 | 213, 41, 37 | latency missed in one |
| `bulk-1g` †: a link of 1 Gbit/s | 0.89, 0.89, 0.88 | 33, 33, 33 | 39, 38, 38 | met |
| `shallow`: 1 Gbit/s, 2 ms queue | 0.81, 0.78, 0.65 | 31, 31, 31 | 33, 53, 34 | met in one |
| TCP, `bulk` | 7.4, 7.1, 7.4 | 68, 166, 66 | 383, 532, 560 | missed |
| TCP, `bulk-1g` | 0.91, 0.91, 0.87 | 149, 187, 167 | 279, 327, 295 | latency missed |

A p99 covers only 40 ms of a run, so one repair of a round trip, or one stall of a host, decides it. On a 2 ms queue a stall's burst overflows the queue, and costs a cut too.
On TCP the kernel's BBR fills the path's queue, and small messages wait in it.

In `bulk-1g`, 2.7, 2.4 and 2.5% of all packets overflowed the link's queue, counting the first 2 s, when streams still used all nine links from the start.
With the forwarder, `bulk` has only been run on a crowded machine, where it gave 8.3 and 5.9 Gbit/s.

### On a second machine

Four runs of the cases that need the most processor time, on another machine of the same kind:

| Case | Runs |
|---|---|
| `one-relay`, p99 in ms | 114, 34, 37, 38 |
| `one-relay-full` and `three-relays-full`, M a second | 3.1, 3.3, 2.8, 3.1; 6.8, 6.3, 5.4, 7.6 |
| `bulk`: Gbit/s, and p99 | 9.1, 8.9, 9.0, 9.1; 38, 39, 43, 42 |
| `bulk-one` | 9.2, 9.1, 9.0, 7.9; 37, 39, 38, 48 |
| `shallow` | 0.81, 0.74, 0.84, 0.76; 34, 34, 33, 35 |

## Beside a TCP flow

Gbit/s on a link of 0.5 Gbit/s with no loss, over 10 to 20 s. The aim is that TCP keeps half of an equal share, which is 0.125.

| Case | Relays | TCP | |
|---|---|---|---|
| `cubic` | 0.24, 0.21, 0.24 | 0.24, 0.27, 0.24 | met |
| `cubic-shallow`: 2 ms queue | 0.28, 0.24, 0.33 | 0.03, 0.02, 0.02 | not shown |
| `cubic-shallow-alone` | | 0.04, 0.07, 0.14 | |

The last row shows that the lab cannot judge a 2 ms queue: with the link to itself, Cubic misses the aim there in two runs of three.

## The link alone, in a model

    cargo test -p causeway-link --test paths -- --nocapture

This runs the real link protocol in virtual time, so its figures are the same everywhere. It shows what the protocol does when hosts keep up.
Latency is above the one-way delay.

| Path | Result |
|---|---|
| 1,000 to 500,000 messages a second, 30 to 160 ms, up to 1% loss | p99 at most 2.4 ms, p99.9 at most 3.1 ms |
| Bulk data at 20 Mbit/s to 3 Gbit/s, 30 to 160 ms, queues of 20 or 200 ms, up to 1% loss | 82 to 94% of the link; small messages' p99 is 4.4 to 8.4 ms |
| Bulk data on a queue of 2 ms | 82 to 88% of the link |
| On a queue of 0.5 ms | 75 to 80% |
| With clocks that drift by 30 to 200 ppm | 78 to 87% on a queue of 0.5 ms, and 91% on one of 20 |
| Twice the load that fits | 94% of the link |
| Beside Cubic on a 2 ms queue | TCP gets 26 to 39%, and the links 45 to 58% |
| Beside Cubic on a 20 or 100 ms queue | TCP gets 80 to 85%, and the links 14 to 18% |
