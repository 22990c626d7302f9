# A late stream connects two nodes off the grid

- Status: fixed
- Test: `deferred_datagrams_connect_a_node_only_to_its_row_and_column` in `crates/net/mesh`
- Rank: 3 (model-labelled)
- Group: single
- Found by: CI, at a load near 190 on 32 cores
- Promise: scattered traffic connects a node only to its row and its column (the old manual's `network.md`).
- Shows: `scattered_traffic_opens_few_connections_and_outlives_relays_and_a_move` found the busiest receiver connected to 15 hosts, where 13 are allowed. Its job passed that limit in four of seven further runs on the busy machine.
- Cause: all packets that a relay carries for a pair count towards one connection. The limit was 128 for a job's frame to a node off the grid, but 32 for any other packet. So one segment of a stream between agents, delayed by the load, spent what the first frames had earned.
- Fix: the limit follows the peer, and not the packet.

The first guesses were long messages, and relays that seemed slow. A trace of every dial showed one long message's in each run, good or bad. Only the four bad runs had streams' dials off the grid.
