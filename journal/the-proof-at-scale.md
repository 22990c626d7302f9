# The proof at scale

## The questions

1. Do 2,000 ranks keep 80% of an undisturbed run's speed through a burst of 15 minutes, with a notice a minute, a wave, three silent losses and a dead relay, and come home with its bits and files?
2. Do they carry 20 million messages a second for five minutes with default settings, and what is the most?
3. Do 10,000 ranks on nodes of 128 start, join, move, and outlive a notice and a loss?

One machine cannot say. Its nodes share 32 cores, one disk and 32,768 process numbers, and their ports are memory copies.

The smallest cluster for the first is that of [the last such run](where-the-time-goes.md), 232 two-core nodes, which also makes the two comparable. The third fits on 159 of those.
The second needs twice the nodes and eight relays a domain, [as before](traffic-on-separate-machines.md), so those are added only for its minutes.
The scripts are rehearsed on an open lab first, and then on 16 machines. Those ask whether the firewall, a cut cable and a returning node work on real kernels, and whether a node bears 128 ranks.
