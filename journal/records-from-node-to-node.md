# Large records pass from node to node

## The problem

No host's work in a resize may grow faster than its own domain plus the size of the change. The simulator's counts showed
that a relay's did: it sent each of its nodes the whole change. For a move of 500 ranks among 10,000 that was 10,087 kB
from each relay to its 313 nodes. A job's start was the same with the whole job in place of the change.

## Options

| Option | Outcome |
|---|---|
| A compact encoding: runs of members, and nodes by index | Not built. Every node must still learn the 8-byte id of each node in the change, so the product stays, with a smaller factor |
| Each relay serves a third of the nodes | Not built. A factor of three, and a relay's death would need detecting |
| Send a node only its own part | Not built. Its ranks need the whole map |
| A tree over the nodes' positions in a sorted list | Not built. One new node shifts every position, so a small join could open a connection for each old node |
| A tree over the bits of the nodes' ids | Chosen |

## What was chosen

The relay still sends every node one message for every record, so feeds keep their order and a relay's death still costs
nothing. For a record of over 512 bytes that message holds only a hash and the node to ask. All relays work out the same
tree, so a node fetches the record once where it used to get three copies. The hash comes from the relay, so no node is trusted.

There is no repair of the tree. A node that has waited half a second asks its relays to open its feed anew, which is what
already happens after a reconnection. The price is a whole job for each node below a dead one. A resize waits for a dead host
of the job anyway.

A new leader used to make every relay send every node the whole job. Now that happens only if the relay has missed a record.
A restarted relay did the same; it now sends the jobs' hashes, and the whole only to a node that answers that it lacks one.

## Measured

In the simulator, for the busiest host, as the largest of a join, a leave and a move of 500:

| Ranks in the job | Relay before | After | Agent before | After |
|---|---|---|---|---|
| 2,000 | 1,259 kB | 187 kB | 59 kB | 215 kB |
| 10,000 | 10,087 kB | 336 kB | 96 kB | 353 kB |

So the few agents near the root now do nearly four times their old work. That is bounded by the tree's width, whatever the
size of the domain. A join onto 125 new nodes opened 77 connections, and later resizes among the same nodes none.

On a lab of 64 nodes, on six cores of an overloaded machine, time did not change: starts took 0.57 to 0.88 s before and 0.64 to
0.73 s after, and joins 0.79 to 0.92 s and 0.77 to 0.82 s (three of each, not alternated). Loopback makes a relay's bytes nearly free,
so the lab cannot show a gain.

## What went wrong

The test that an agent does no more in a larger job failed, rightly: in a domain of 8 nodes no agent passes anything on, and
in one of 64 some do. Larger pairs of sizes failed too, by two messages, since the busiest agent had seven children in one and
eight in the other. The test now keeps its sizes and limits and uses a tree of width one, which any domain fills. Another
holds the default tree's width and depth.

## What is left

A node that is new to a job is sent the whole rank map, and every node copies it once an epoch. Both follow the job's size.
Removing that means ranks that look members up on demand, and collective plans that need no whole map.
