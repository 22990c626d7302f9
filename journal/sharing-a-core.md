# Waiting on a shared core

## The problem

Before a burst, several ranks share each core. A rank that spins there takes time from the one that it waits for.

## Wrong guess

Sleeping and being woken take three system calls, and a yield takes one. So ranks were made to yield up to 32 times before
sleeping (commit b8e62bb), with no measurement. Later an allreduce at 8 ranks a core took twice as long as in an earlier run. A profile put the largest share of
the time in the context switch itself, and not in the calls around it. Seven ranks that yield in turn make the eighth, which talks to the
other nodes, wait a full round of switches at each hop.

## Measured

Four nodes of one core, a development build, on a loaded machine. Three runs each.

| | Allreduce, 8 ranks a core, µs | The example model with little compute, 4 ranks a core, steps in 2 s |
|---|---|---|
| All yield | 558, 431, 514 | 64, 85, 68 |
| All sleep | 317, 281, 373 | 69, 81, 69 |
| **Only a rank that has just sent a datagram yields** (chosen) | 175, 217, 180 | 79, 71, 77 |

The model cannot tell them apart. In an allreduce, the rank that talks to other nodes is the last one awake, so its yields return at once, and it
saves waking an idle core at each hop.
