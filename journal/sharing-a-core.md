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

## What the last few percent are

Eight ranks a core, each with 0.63 ms of compute a step, cost about 21% beyond that compute where the aim is 15%. We suspected the
doorbell, which takes three system calls, and wake-ups that preempt a rank that computes.

| Tried | Result |
|---|---|
| Calls with no request | 23% became 21%, which is within the spread of the runs |
| A futex for the doorbell, in a bare C program on one core | 3.0 to 3.7 µs a wake-up for 5.9. At an estimated 28 wake-ups a core in each step, that is 1.5 points. Not built: it would be a second way to sleep, since a futex cannot be polled with a socket |
| The whole lab under `SCHED_BATCH`, so that no wake-up preempts | 18, 21 and 21%, against 21, 23 and 21% in turn with them. Not kept: it changes the program's own scheduling for two points |

A profile shows why neither is enough. Of the cores' time, 8% is the kernel on the ranks' behalf, in no function above 1.1%; 5% is the
library and its copies; and 4% is idle, while the last rank's value makes its way through the allreduce. A halo and an allreduce with no compute between
them take 0.4 ms a core together, and the step pays 0.8 to 1.1 ms. We take the rest to be cold caches and the wait for the slowest
core, but have not separated those.

## Who is the last one awake

Having sent a datagram proved a poor sign: such ranks also yielded while others had work. Now the last ranks awake on a crowded node yield (`aa44430`). In turn, the step took 6.20, 6.13 and 6.11 ms before, and 6.38, 6.95
and 6.40 after. But the benchmark's compute loop changed too, from 5.1 to 5.2 ms alone to 5.6 to 6.0, so those runs show neither a gain nor a loss.

A control with futexes and shared memory only (`bench/programs/crowd.c`) pays 3 to 6%. So the floor is well below the aim, and the rest is the network between nodes, the doorbell and the library.
