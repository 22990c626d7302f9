# Streams that outlive relays

## The problem

Control traffic, console output, files and process images all need a reliable byte stream between hosts that cannot reach each
other, and none of them may notice a relay's death. An image must also be able to use all three relays at once.

## Options (reasoned, not built)

| Option | Verdict |
|---|---|
| Splice TCP connections at the relays | A dead relay breaks the stream, and each user would need its own way to resume. One stream uses one relay |
| QUIC end to end, in the relays' datagrams | A second encryption and a second congestion controller on top of the link's. Spreading over relays looks like loss to it |
| **Numbered pieces, kept at the two ends** (chosen) | Small, because hops are already reliable and push back |

Since hops lose nothing, a gap almost always means that another relay was faster. So a gap triggers nothing. Pieces are sent again
only after a *disruption*, which the relay that saw a hop fail reports to its domain, or after a time-out. Even then one piece goes
first and the rest wait for its answer; otherwise a paused host would be sent its whole window at every time-out.

## Noticing a paused relay

Pinging every 50 ms would find a pause in time, but with 500 agents and three relays that is 30,000 pings a second in an idle
cluster. So pings follow traffic, and an idle hop is pinged every 1.5 s. A late hop is only *suspect*: it is avoided while another
works, and nothing is closed. A false alarm on a busy machine therefore costs some repeated packets and no more.

Four things were wrong at first:

- **A cloud's last relay sent packets for its own absent hosts back home.** With no other relay of its domain alive, it took home's word that home could
  reach that domain. Home rightly closed the link for the false source, several times a second. It showed as one failure in fifteen of the test that replaces
  a relay; the guess was congestion control, and the logs said otherwise.
- **Agents pinged each other in the same way.** In a profile of sparse traffic at 500 nodes, each lone datagram cost three writes and two
  extra wake-ups. An agent has no second way to a neighbour, so it now pings one only when its queue to it is full.
- **A slow link was taken for a cut.** The fault tests raise the round trip from 20 to 400 ms. Linux's BBR then keeps its old minimum for
  10 s and falls to 0.1 to 0.5 Mbit/s, and a ping waited seconds behind the 128 kB that the kernel held. The first fix, that a hop
  which brings any bytes is not down, was right and not enough, because the registrars' own pings waited there too. On TCP, control
  traffic now has a connection to itself.
- **A full relay dropped packets for everyone.** Five paused hosts could fill its memory limit, and it then refused small messages for
  healthy ones as well. This was found by reading. Short queues are now spared.

Later, pings were cut further. A member does not ping a relay that is sending to it, and takes any bytes from it as an answer: on one TCP connection they
stop soon after acknowledgements do. Before, a pong that waited in a queue made every rank on the node ask after its messages, which is the last thing that an overloaded relay needs.

One run of the test that replaces a relay once took 63 s. Its cause was never found. Sixty runs at `882eefc` took 1.9 to 4.0 s.

## Hop credit

A fixed window an agent cannot be right: one agent needs megabytes to fill a link, and 500 agents with that window queue a second
of traffic. The relay instead watches how long packets wait, and gives all busy agents one common window that makes that 6 ms. Equal
windows in a first-in, first-out queue are also fair shares, so there is no scheduler. In a model with 1, 8 and 100 greedy senders the
wait stays under 20 ms and shares within 20% (`hop/credit.rs`).

Credit stops at the wide area. Carrying it on to the receiving agent would let one stalled node block a link that all share. The relay marks streams that
meet a long queue instead. At first that meant 4 MiB, and over TCP it held one stream to 0.4 to 0.8 Gbit/s: after a loss the connections release megabytes at once. With
the queue also required to be 40 ms old, the same moves ran at 4.1 to 4.7 Gbit/s.

## Who answers a mark

At first the stream's receiver did, by giving a smaller window. But it cannot take back a window that it has given, so the sender went on, the marks went on, and the window fell to its
least. A move then crawled for 3 s. Now the receiver only echoes the mark. The sender cuts what it has under way by a third, once a round trip, and grows it by an eighth
(`stream/flight.rs`). In the same change, bulk acknowledgements are gathered, since one for each piece woke every thread on the way back. The two were not timed apart;
[the moves](moves-at-link-speed.md) have the sum.
