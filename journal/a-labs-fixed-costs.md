# A lab's fixed costs

Some 2,400 tests start a lab each. On [a starved machine](tests-on-a-starved-machine.md) a start had cost 3 s of processor time, and an idle lab woke 4,200 times a second.

All figures are from a development build on 32 virtual cores that other work loaded 1.5 to 5 times over. Processor time is `perf stat`'s, less the 125 ms of the script that drove it. Wake-ups are from `/proc`.
*Default* is `--domain home:2 --domain east:2`, 14 hosts. *Small* has one node in each domain, one relay, one registrar and a round trip of 10 ms, 6 hosts.

| Five runs of each, in turn | Before | After |
|---|---|---|
| Default, `up` | 857 to 1,018 ms | 354 to 409 ms |
| Default, processor time of `up` and `down` | 740 to 800 ms | 610 to 680 ms |
| Small, `up` | 215 to 249 ms | 132 to 160 ms |
| Small, processor time | 270 to 300 ms | 255 to 280 ms |

`down` takes 100 to 170 ms either way, nearly all of it waiting while the kernel takes namespaces apart. `exec` costs 4.5 ms of processor time, and a trivial `run` takes 120 to 200 ms.

The 3 s did not repeat. They were probably the starved host's, which also counts the time for which it holds a processor back.

## What each change gains

| Change | Gain by itself |
|---|---|
| A registrar's first question reaches all of its peers | 350 ms of a default `up`, on top of the next row |
| A registrar ticks as soon as it has caught up, and lists a peer as soon as it hears one. `up` polls every 15 ms at first, and starts relays first | About 100 ms of a small `up`, and 190 of a default one. Not timed apart |
| Only nodes get copies of the C library; other hosts copy the loader alone | Copying fell from 80 ms to 9 in a default lab, and from 40 MB to 14 for the disk |
| The library's fingerprint is computed by the build | 9 ms for each `run`, and for each agent's first job |
| An installed library is compared by pieces | About 4 ms for each job on each node |
| To find a program's libraries, `run` writes only the headers of ours, and not 11 MB | 12 ms: `run`'s own processor time fell from 48 to 51 ms to 36 to 40, in three times ten runs. It had been 52 to 63 before all these |

The first was a bug that real sites had too. A registrar dials its peers and asks each for its log. `Links` drops a message for a link whose opening the caller has not taken yet, and the registrar took one event a turn.
So at least one question was lost at every start, and repeated after 500 ms.

## What failed

I blamed those 500 ms on streams that are opened before their hops exist, and repeated after 250 and 750 ms. Repeating a young daemon's openings every 25 ms gained nothing: 365 to 426 ms with it, and 354 to 409 without. It was not kept.
The give-away was a wait of 503 ms, which matched the question's period and neither of the stream's.

## What is left

The start's profile is flat.

| Part of a default start | Share | Why it stays |
|---|---|---|
| Daemons' handshakes, links and threads | 40% | It is the product |
| The loader relocates 100,000 words in each `causeway` process | 7% | A fixed address would end that, and take address randomisation from daemons that face a network |
| 16 runs of `ip` and 2 of `nft` | 8% | Speaking netlink would save about half, for much code |

An idle lab costs more than its start after three seconds, and none of the changes above touches that.

| Idle, a second | Wake-ups | Processor time |
|---|---|---|
| Default | 4,100 to 4,350 | 180 to 240 ms |
| of which relays' threads for their nine links | 1,300 | 77 ms |
| relays' workers | 970 | 37 ms |
| the lab's delay lines | 1,200 | 29 ms |
| registrars | 435 | 23 ms |
| agents | 110 | 5 ms |
| Default with `--block-udp` | 2,340 | 104 ms |
| Small | 780 | 42 ms |

The links' two pings a second are the failure detection, and stay. But an idle link carries 33 packets a second each way over QUIC, and 9 over TCP, for the same messages. Each packet wakes a relay at both ends, and the delay line twice.
A test that needs no second relay or registrar saves four fifths by asking for one of each.

## An idle link's packets

Each direction of an idle link carries four messages a second: two pings and two answers. Each costs its datagram, two of parity, a probe 10 ms later, and up to three reports the other way. QUIC's own acknowledgements come on top.

These are ten seconds of an idle default lab on a busy machine. The last three rows ran side by side, three times, and the first ran once. Writes are a relay's UDP sends, so one may hold several packets.

| A second | Wake-ups | Of relays | Writes to each link |
|---|---|---|---|
| 6ecf0dcb | 4,128 | 2,329 | 43 |
| [One event loop](one-event-loop.md) | 2,837; 2,914; 2,923 | 1,394; 1,436; 1,439 | 27, 29, 29 |
| One report for a lone message, its parity and its probe (kept) | 2,596; 2,708; 2,755 | 1,332; 1,388; 1,394 | 24, 26, 25 |
| QUIC's acknowledgements wait for a round trip, and not 25 ms (not kept) | 2,631; 2,675; 2,731 | 1,324; 1,331; 1,374 | 25, 24, 26 |

I had expected the report to save twice as much, but a message's parity mostly arrives with it, and so shared its report already. In `link/tests/paths/idle.rs` it is 20 datagrams a second for 24.

Heavy loss is judged over 40 datagrams at a time, so a quieter link would be found lossy later. A link that has lost one in the last 5 s therefore holds no report back. Over 100 seeds, a loss of 30% is noticed after 3.29 s, against 3.45. Pings are as they were.

What is left has a price, and was only reasoned.

| Option | Would save | Price |
|---|---|---|
| No probe after a lone message | A fifth | When a burst of losses takes it with its parity, the repair is a round trip later, and the hop is suspected |
| A ping rides on the answer to the other end's | A fifth to a quarter | Fewer datagrams also on a lossy link, which is then found later |
| No parity for pings | Two fifths | Each lost ping nearly makes its hop suspect |
