# Where delivery state lives

## The problem

A message is confirmed when it is in the receiver's memory, whether or not the receiver calls MPI.
Something must therefore run on the receiver's behalf while it computes. That state must also outlive
an agent and move with the rank.

## Options

None was timed. The choice was made on the number of cases that each has to get right.

1. **The agent confirms, and the state lives in the rank's shared segment.** This was the starting
   design. The rank needs no thread. But the agent can be killed between any two writes to that state,
   so every update must be crash-consistent; the segment must be sealed and copied with a mover; and a
   leaver's ledger is split between the segment (accepted) and the heap (matched).
2. **The rank confirms only inside MPI calls.** Simplest, and wrong: a send to a rank that computes
   for a minute would take a minute, and a cut could not be told from a busy peer.
3. **A thread in the library confirms, and all state is in the rank's heap.** Rings, agents and relays
   become a network that may lose frames. An agent restart, a relay crash and a move are then the same
   event: some frames vanished, so send them again.

## Choice

The third. The segment holds nothing that matters, so a new agent simply makes a new one, and nothing
needs sealing: a stopped process confirms nothing. The same thread lets a rank move while it computes,
and drives non-blocking collectives and windows.

The price is that every rank has two threads, so the snapshot code needed threads from the start,
and that confirming to a busy rank costs a context switch in it.
