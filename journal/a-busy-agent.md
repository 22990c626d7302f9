# An agent that is busy and not dead

## The problem

Traffic among 2,000 ranks on 500 lab nodes, 64 peers and 30 messages a second each, failed the job on an idle 32-core machine. Agents
missed the node time-out of 10 s. Load may slow a job, but must never make a live node look dead.

It reproduced with 1,000 ranks on 8 cores. All figures here are single runs of `bench/scale traffic` at that rate, on 8 cores of a shared machine.

## What was wrong

The guess had been "too many TLS handshakes". That was the trigger, and there were three causes behind it.

1. **Each handshake cost several times what we thought.** P-384 arithmetic was 31% of all processor time. The documentation said X25519, but the code took
   the TLS provider's default, and that lists P-384 first. Nobody had looked at what was negotiated. A test now does.
2. **The heartbeat queued behind the handshakes.** An agent had one thread, and a beat passed through four tasks on its way out. Each waited a full turn of a run
   queue that held a hundred handshakes.
3. **Time-outs made more work.** A handshake that took 5 s was dropped and begun again half a second later. Each failure also told every rank on the node that packets
   might be lost, and each rank then asked all its peers.

| Change | Ranks | Handshakes that timed out | Result |
|---|---|---|---|
| None (`97e528d`) | 1,000 | 7,395 | Two nodes were lost, and the job failed |
| X25519, eight dials at a time, threads for the relays' connections (`dfe17c3`) | 1,000 | 810 | Finished in 16 s |
| Also: the herald counts a live connection as life, and fewer false reports of loss (`2be98fa`) | 2,000 | 113,121 | No node was lost, but it had not finished when it was stopped after 170 s |
| Also: time-outs that stretch, and redials that back off (`f27f799`) | 2,000 | 6 | Finished in 46 s, with every message right |

The third row is the lesson. The smaller run looked cured, and at twice the size the same loop was still there, only without the deaths. A time-out by the wall
clock assumes that the host itself is keeping up. Handshakes now get sixteen slices of their limit, each of which lasts at least one turn of the run queue. On a healthy
host that is still 5 s, so a stranger gains nothing.

The last row has four times the load on each core of the run that first failed. Its latency, 34 s at the median, only says that 8 cores cannot run 2,000 ranks.

## Options for the heartbeat (reasoned, not built)

| Option | Verdict |
|---|---|
| A second connection to each relay, for a pulse alone | Doubles a relay's connections, and does nothing else |
| A pulse by UDP | Needs its own authentication, and UDP inside every domain |
| **Move each connection to a relay onto a thread** (chosen) | It pings and redials by itself, and bulk data is encrypted on several cores. It costs a wake-up for each batch that crosses |

So that batches stay batches, small packets wake that thread only after their sender has yielded.

UDP between agents, under a key derived from their shared credentials, would need no handshakes at all. It was not built: it gives up TCP's back-pressure, and a
default socket buffer of 208 kB would drop the first wide burst.

## What still costs

With 400 ranks at 100 messages a second, the agents and the ranks' background threads took about 70 µs for a message and its confirmation, at both ends together, over half of it in the kernel. No function of
theirs had over 1.5% of the profile. Each message is a write, a wake-up and a read on a cold cache, and only batching removes that.

## A socket that stayed paced

A halo of 64 KB took up to 25 ms longer than one of 8 KB, and the excess fell slowly over dozens of steps. The link's pacing was the obvious suspect, and page faults the
next. The link's trace showed no cut, and a profile no faults. `ss` showed the agent's connection to its relay with Cubic, a pacing rate of 145 Mbit/s and a delivery rate of 49.
The machine's default is BBR, and the socket was changed to Cubic only after its handshake. It stayed paced, by a round trip that delayed acknowledgements had raised from
0.015 ms to 1.6. Sockets now start with Cubic, and that step went from 175-180 ms to 159-161.
