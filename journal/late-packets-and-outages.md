# Late packets and outages

## The problem

A link counted a datagram as lost the moment that a later one came, and took any 4% of loss for a policer. On a lab of 300 Mbit/s it carried 20 to 40
with a quarter of the packets 5 ms late, and 50 to 110 with two outages of 5 ms a second. Below it, quinn discards any packet that is over 128 behind.

We gave the link's model four kinds of lateness, outages and token buckets, and worked there first. Each figure is the share of the same path's calm rate,
over five paths from 20 Mbit/s to 1 Gbit/s. The model has no QUIC, so it flatters the old link.

| Fault | Before | After |
|---|---|---|
| A quarter 5 ms late | 0.46 to 0.94 | 0.99 to 1.01 |
| Two outages of 5 ms a second | 0.16 to 0.53 | 0.98 to 1.00 |
| Both | 0.28 to 0.48 | 0.97 to 1.00 |
| Three quarters 3 ms late | 0.05 to 0.93 | 0.99 to 1.00 |
| Whole milliseconds 5 ms late | 0.04 to 0.50 | 0.88 to 1.00 |
| Five outages of 2 ms a second | 0.09 to 0.77 | 0.93 to 0.99 |

Four other paths with six faults, which we ran after most of the rules stood and tuned nothing to, kept 0.93 to 1.02.

## The steps, and what each gained

| Step | Result |
|---|---|
| The receiver measures lateness in the sender's stamps, and gives a hole up only after that (RACK). It excuses runs of 3 datagrams and 1 ms, up to 5% of the time | 0.96 or more, but 0.77 to 0.80 on a queue of 2 ms |
| A cut for loss is undone when those datagrams come (Eifel). The first 5 ms of lateness precede any measurement, and a cut during a rest is remembered for a minute | That path: 1.01 |
| Runs that end at even intervals are a policer's | A bucket that is refilled every 50 ms dropped 0.8% of the packets, not 6.3% |
| A run counts only if little else was lost just before, and not in the first 200 ms. It needs 6 datagrams | Cubic beside three links had fallen from 0.35 to 0.21 of a calm path, which an old test caught. It has 0.35 again |
| Awaited datagrams do not count as delivered | Found only on the lab: a trace showed 66 MB/s "delivered" by a path of 37 |

Wrong guesses:

- Once outages had passed their share, we excused none for 2 s. The policer then dropped 12%, and real outages beside it cut the rate to a third.
- We blamed Cubic's loss on runs of 3 being too short. With 6 nothing changed: the runs were those of the link's own start, 30 to 60 long.
- Starting with no credit for outages cured that too, but an early outage then marked a shallow path as shared: 0.70.

## What it costs

On a path that keeps order the window is zero, and nothing waits. With a quarter 5 ms late, the slowest thousandth of messages that wait for a repair took 72 ms in place of 63.
A repair never waits over a round trip for a late packet. Beside Cubic on a path that reorders, TCP keeps 0.34 of a queue of 2 ms, and 0.82 of a deep one.

One outage that is not excused can still mark a shallow path as shared for a minute. Two variants that differed in little else gave 0.69 and 0.99 there, at five outages a second.

## quinn's window

| Option | Verdict |
|---|---|
| A patched quinn | A fork to keep, for one constant. 0.11.19 is the latest release |
| Put packets back in order before quinn (reasoned) | Every loss would hold all that follows for the window, which undoes the parity |
| Seal datagrams ourselves with exported keys (reasoned) | Our own key updates and MTU discovery |
| **Wrap the keys that quinn decrypts with** (chosen) | It decrypts before it looks for duplicates, so the wrapper sees each authentic packet, and keeps a wider replay window |

The first test of that lost 61 of its first 122 datagrams. While few packets are unacknowledged, QUIC sends one byte of their number, and a late one is decrypted under the wrong number.
That is the start of every burst. The wrapper now tries up to 16 missing numbers with that byte, and lowers the limit on forgeries to match. A straggler across a change of keys may still be lost, and is repaired.

## On the lab

[The figures up to 1 Gbit/s](#the-figures-of-earlier-builds) are of a development build at load averages of 50 to 100 on 32 cores. At 3 Gbit/s the link kept 2.1 of 2.0 Gbit/s through outages, but 1.3 to 1.4 with late
packets, where the old one kept 0.08. The receiving thread was then busy all the time, with a flat profile: reordering breaks the kernel's batches up. A quiet machine [has since timed that](timing-after-the-port.md).

Traces also showed a fault that is older, and is there on a calm path: a loaded host's pauses look like delay that comes and goes, so the link allows for its own queue, and overflows 2 to 5% of its packets.
With late packets at 1 Gbit/s up to 11% overflowed, and small messages beside the bulk data had a p99 of up to 164 ms. We have not shown that this has the same cause.

## A second reading

A tester (a model) found no way to deliver a packet twice. The wrapper keeps a packet only if its own window lacked it, and quinn takes one only within 128 of the same highest number. A number that was misread once is misread
in every copy, since the expected number only grows. All of a connection's keys share the one window, and a retry always gives quinn an error, so it cannot start a change of keys.

Four ranks checked the order, length and contents of their messages over a link of 20 ms that held 20% of its packets back for 30 ms, lost 0.5%, and had two outages of 20 ms a second. The relays sent a fifth of their bursts twice,
and three were killed in turn. All 106,400 messages, of 1.4 GB, came once and in order.

The test of 10,000 senders keeps its 1.8 GB. That is 8.25 million waiting messages at 213 bytes each, and their number under the default limits is what it checks.

## The figures of earlier builds

Gbit/s of bulk data through one relay, in three runs of 10 s. The aim is 85% of the calm rate. These are of a development build, on a machine that was loaded twice over.

| Case | 300 Mbit/s | With the case's `mbit` at 1,000 |
|---|---|---|
| `calm` | 0.27, 0.27, 0.27 | 0.90, 0.92, 0.89 |
| `late`: a quarter of the packets 5 ms late | 0.26, 0.26, 0.24 | 0.82, 0.92, 0.86 |
| `outages`: two of 5 ms a second | 0.27, 0.27, 0.27 | 0.89, 0.91, 0.89 |

At 3 Gbit/s the aim is missed. A release build of `58826390` ran `bench/relays calm-3000 late-3000` three times on a quiet machine:

| Case | Gbit/s | Share of the calm rate | Small messages' p99, ms |
|---|---|---|---|
| `calm-3000` | 2.36, 2.74, 2.51 | | 52, 38, 50 |
| `late-3000` | 1.47, 1.73, 1.85 | 62, 63, 74% | 155, 125, 61 |
