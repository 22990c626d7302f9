# Nodes cannot be told to use their fabric

- Status: fixed
- Test: `tests/bugs/mpi/network/nodes-cannot-be-told-to-use-their-fabric`
- Found by: a reviewer (a model)
- Shows: a node was known by the address from which it reaches its relays. With relays on Ethernet, no traffic used IP over InfiniBand.
- Fix: `agent --interface` puts an address in the agent's greeting, which relays pass on. Binding the connection to the relays instead would have needed them on the fabric. `mpiexec -iface` cannot move the connections of agents that other jobs share, so it moves only the ranks' own datagrams.
