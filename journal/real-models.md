# What real models cost in a cloud, and a forecast that is checked

## The problem

After `grow`, MITgcm's coupled case ran at 0.5 to 0.6 times home's speed, against a forecast of 1.3. That was on a busy machine, and we blamed the load and the
diagnostics' files. Both guesses were wrong. On an idle machine, in milliseconds a step:

| Where | |
|---|---|
| Home, 7 ranks on 2 one-core nodes | 211 |
| After `grow`, on 5 nodes; the forecast was 72 | 161 |
| The same with no delay | 149 |
| A node each, no delay, a shared disk | 127 |
| Stock MPICH in shared memory, a core each | 58 |

The delay and the files cost 12 ms. The rest is the network *inside* the cloud. At home each component shares a node. On a node each, an atmosphere rank makes
3,500 to 4,800 `sendmsg` calls a step, and a profile gave the kernel 47% of its time and the model 40%. The forecast took such messages to be free.

miniWeather showed the other gap: a gain of 1.83 where 3.49 was forecast. Each of its dumps opens one shared file twice and makes four collective writes, which took 1.4 s, or 23 round trips.

## Sharing datagrams

MITgcm posts its sends in runs, to the same two peers, and then receives. A library cannot know that another `MPI_Isend` will follow.

| Option | |
|---|---|
| Send each at once | As it was: 4,755 datagram calls a step |
| Hold until the program waits | A program that overlaps its sends with work would lose that overlap in every step |
| Hold, and wake the background thread on a short timer | A timer costs as much as the call that it saves |
| **Hold until the next other call, and stop if that is late** | 2,285 calls a step |

With a node each, the two builds ran side by side on an idle machine: 6.95, 8.09 and 8.03 steps a second before, and 9.66, 11.7 and 10.5 after.

A hold that lasts over 150 µs is a strike, and the rank then sends at once for 128 sends, 1,024 after the next, and up to a million. So a program that overlaps is delayed six
times in its first million sends, by at most one tick each. Only that count was tested; no such program was timed.

## What the forecast now counts

| | How | Not chosen |
|---|---|---|
| Messages between nodes | 10 µs at each end, from the 21 µs that a message cost MITgcm. What the present placement pays is first taken out of the measured work | Measuring it needs a pair of ranks on the offered nodes |
| Files | Turns to the files, at two round trips each | Counting opens: 150 small files cost about what one does. Counting in the watch: 2 s see no dump or one, and both are wrong. Counting over the whole life: a young job is all start-up. Bytes: the kernel's count includes scratch files |
| Other jobs | Their ranks' running and queued time, which the agent reads twice | `/proc/stat`: containers and the lab show the whole machine's |
| Unequal nodes | A 1 ms stencil, and the median of each processor model | Each node's own reading. A busy neighbour thread alone can halve it, and plans would then differ from run to run |
| Compression | The survey's sampled size | |

The packer balances compute alone, so with heavy files it only ever proposed plans that lose. It now also packs with the heavy users kept at home.

## Checking afterwards

`grow` itself could have measured. But a fair look must span a model's output period, and scripts wait for `grow`. So it hands its forecast to the console. That goes by a
stream and not by the log: a replaced console loses the check and nothing else.

The rate of MPI calls is the only speed that needs no help from the program, and it also falls when the program enters a quieter phase. Going back for that would throw a good burst
away. So the console also asks whether the ranks do the work that was forecast, and stops looking after 320 s. The price is that a job which is slower *and* fully busy, as on
cores that share too little memory bandwidth, is reported and not taken back.

## Tied ranks

`shrink` dealt ranks by count, parted those that make shared windows, and was refused, which kept a cloud rented. They are now dealt as one.

A group that was found by host name looks like any other communicator until its first window. Tying every communicator that happens to lie on one node would have kept `grow`
from spreading most components. So the call waits, and the console reunites the group: a move costs time, where the error cost the job.

## What is still lost

[The figures](figures-of-earlier-releases.md#real-models) miss four targets. What is known of each:

- **CloverLeaf at home** makes 37 to 42% of stock's best. Its 16 threads on 4 cores sleep at every barrier. On a busy machine a rank made 30,000 context switches for each second of
  processor time, and the kernel took 35% of that. `--bind-to core` spares the wake-ups across cores: in turn on a busy machine it made 23.2, 22.2 and 15.2 steps a second
  against 16.0, 10.6 and 12.2, with 12% less processor time. It is not the default, because a coupler's idle core is then lost, and that was not timed. Running a team's
  threads in turn in user space would spare the switches too.
- **CloverLeaf in the burst** makes 50 to 65%. We have no profile from an idle machine. The baseline has shared memory where the burst has four nodes, so part of the gap is the network's.
- **MITgcm** loses about 0.5 s on each model day to the delay, and 5.7 s once, on the day when it reads its forcing again. Without that day it would be at about 80%.
- **Forecasts.** MITgcm's is now too low, since a message costs less once datagrams are shared and the 10 µs dates from before. miniWeather's turns cost about three round trips where two are charged.
  LULESH ran beside another lab here; alone on the machine it had gained 3.9 against a forecast of 3.44. We did not tune the constants to these runs.

## Not built

`causeway set --files`. A job's directories are fixed in its file server, in each node's mounts, in each keeper's watch and in each rank's environment. Adding one to some of
those and not all would let a rollback miss its files.
