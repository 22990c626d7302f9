# What 10,000 messages a second a rank must cost

## The old benchmark flattered us

`examples/traffic.c` sent to 64 fixed peers for 8 s, with no long message, no probe and no wait. Release 0.3.0 held 1.9 M a second on it. With destinations drawn from
all ranks, a tail to 32 KB, probes, halos and reductions, 256 ranks on 128 lab nodes collapsed at 2,000 a second each: the last messages came 60 s late.

## Where 0.3.0's time went

Single runs of `bench/traffic` on a 32-core virtual machine that other work also used, so the times are high. The counts do not depend on that.

| Ranks, and messages a second each | µs a message: ranks, agents, relays | Wake-ups a second: a rank, an agent, a relay | Packets a second from an agent |
|---|---|---|---|
| 32, 2,000 | 68, 67, 86 | 1,700, 3,600, 7,900 | 4,400 |
| 32, 10,000 | 23, 13, 17 | 2,200, 3,100, 6,900 | 15,300 |
| 256, 1,000 | 47, 29, 21 | 490, 550, 2,900 | 1,400 |
| 256, 2,000 (collapsed) | 27, 19, 6 | 510, 490, 720 | 990 |

The first two rows use the same 14 to 17 cores for five times the messages. So time follows wake-ups and packets, at 20 to 40 µs each on this machine, and hardly follows messages. In a profile
of the third row, a fifth of the agents' time and of the relays' was in switching threads, and no function of ours had over 6%. In the collapse, 40% of the ranks' time was one linear search of
the unexpected messages: being behind made a receiver slower.

## The roofline

A message has 151 bytes, and about 50 more with its headers and its share of a confirmation. A quarter cross.

| | A node of 2 ranks, among 375 | A relay, one of 8 in that domain |
|---|---|---|
| Messages a second | 20,000 out, as many in | 470,000 |
| Bytes a second, in and out together | 8 MB straight; 14 MB by a grid | 190 MB |
| Packets that those would fill, at 1,500 bytes | 5,300; 9,300 | 125,000, but a call sends up to 44 |
| Writes a second, one a message | 20,000, and as many reads | 470,000 |
| Writes a second, one a neighbour each 10 ms | 37,500 straight, which is no saving; 3,800 by a grid | 6,300 |
| Cycles a message for copies, AES and a table look-up | about 300 at each host | about 400 |
| Cycles a message for calls, at 30,000 a call | 60,000 with a call a message; 11,000 by a grid | 800 |

Calls outweigh all else until dozens of messages share one. A one-core machine whose network takes 31,000 small packets a second cannot even carry its two ranks unless they do. So the design
must bound a host's writes and wake-ups whatever it sends, and give it few enough neighbours that the bound costs little delay.
