# How the lab is built

## The problem

Every test of the whole system needs three firewalled domains, and hosts that can be killed whole. Many labs
must run at once, without root, and a test that is killed must leave nothing. Stock `mpiexec` must also run
on the same links, or there is nothing to compare with.

## One tree of PID namespaces

| Option | Why not (reasoned, not built) |
|---|---|
| `ip netns add`, and a file of process numbers | Needs root. Names outlive a crashed test. "Kill all that runs on a host" misses whatever has forked since the list was made |
| A cgroup for each host | An ordinary user often has none to divide, and they too outlive their maker |
| **Nested PID namespaces** (chosen) | |

The kernel kills a PID namespace when its first process ends, and `kill(-1)` inside one reaches exactly its
members. So cleanup and host faults need no bookkeeping. Process numbers also repeat between hosts, as they
do between machines, which exposes code that takes one for a name.

The first sketch of `lab exec` entered a host with `setns`. That cannot work from one host to another, because
a process may enter only PID namespaces below its own, and `mpiexec` has to start on a host so that its
ranks can call back. So each host's first process starts commands, with the caller's descriptors passed over
a socket. The price is that a command has no controlling terminal.

`resume` continues only what `pause` stopped. Otherwise it would wake a rank that a test had stopped itself.

## Routed, not bridged

The kernel keeps one table of learnt neighbours for all namespaces, with room for 1,024 by default. 500 nodes
that each talk to three relays would overflow it, and an ordinary user cannot raise it. So each host has one
permanent neighbour, its gateway, which routes within the domain too. This was reasoned and not reproduced:
the development machine's limit was far higher.

A relay's public address is translated at the gateway and is on no interface. Clouds do this, and having it
from the first day meant that no code could come to rely on the opposite.

## A delay line that sleeps

An earlier prototype used one spinning thread for a link, and measured 0.8 to 1.2 million packets a second with
segmentation offload against 0.2 to 0.3 without. Spinning would cost a core for each link of each idle lab. Here
each direction has a thread that blocks in `read` and one that sleeps until the next packet is due. That keeps the
offload and splits the work over two cores when it is needed. The cost is the wake-ups, which
[the manual](../tests/lab.md#how-far-to-trust-it) gives.

Loss is drawn for each segment of a batch, as that prototype found necessary. Two things were added. A run of
segments that arrives together spans at most 250 µs of link time, since at 10 Mbit/s a whole batch is 52 ms.
And the partial checksum is corrected for the new length, so that a cut batch is valid wherever it is finished.

## What was checked

Without root, the lab was run as `nobody` with one domain. With several it stopped, as it should, at a
`/dev/net/tun` of mode 600, and said so. The tests of several domains were run through the user namespace by
taking the two administrative capabilities away from root.
