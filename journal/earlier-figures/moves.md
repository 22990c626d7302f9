# Move speed

    bench/moves [RANKSxMB...] [--mbit 10000] [--rounds 1] [--link OPTIONS] [--explain]

Each rank holds incompressible memory of its own and changes every page at each step, so no byte can be saved. All ranks move
from home to east and back, four to a node, with three relays a domain. The stall is the one that `move` reports. The target is
1 s plus 1.25 times what the link alone needs, and a second more for 500 ranks. The lab ran commit `84ab7e9` three times on an otherwise
idle machine of 32 AMD EPYC virtual cores, with a 60 ms round trip and 0.1% loss.

| Ranks | Link | Link alone, s | Target, s | Stalls out, s | Stalls back, s | |
|---|---|---|---|---|---|---|
| 1 × 20 MB | 10 Gbit/s | 0.02 | 1.02 | 0.22, 0.21, 0.21 | 0.27, 0.28, 0.27 | met |
| 16 × 20 MB | 10 Gbit/s | 0.26 | 1.32 | 0.62, 0.40, 0.40 | 0.54, 0.47, 0.59 | met |
| 1 × 1 GB | 10 Gbit/s | 0.80 | 2.00 | 1.29, 1.22, 1.21 | 1.29, 1.28, 1.27 | met |
| 4 × 1 GB, one node to one node | 10 Gbit/s | 3.20 | 5.00 | 4.32, 3.83, 3.94 | 4.52, 3.89, 3.99 | met |
| 500 × 20 MB | 10 Gbit/s | 8.00 | 12.0 | 12.04, 10.3, 10.9 | 12.9, 10.5, 10.9 | missed in the first run |
| 16 × 20 MB | 1 Gbit/s | 2.56 | 4.20 | 2.99, 3.02, 3.00 | 2.99, 3.01, 3.09 | met |
| 16 × 20 MB, UDP blocked | 10 Gbit/s | 0.26 | 1.32 | 0.90, 0.90, 0.95 | 1.23, 1.19, 0.92 | met |
| 1 × 1 GB, UDP blocked | 10 Gbit/s | 0.80 | 2.00 | 1.95, 1.92, 1.94 | 1.98, 2.14, 1.95 | missed in 1 of 6 |

[Bursts](burst.md) has a whole cycle.

## What bounds it

`--explain` splits a move's time, and counts the machine's busy cores. In a large move all but about a second of the stall is the flow of bytes.

- 500 ranks need about 20 of the machine's cores, for 250 agents, six relays and the link's delay line. The machine waited 169, 9 and 57
  core-seconds for its host's processors in the three runs, and the stalls follow that order.
- With UDP blocked, TCP itself is the bound. `bench/cold-tcp` sends 1 GB over 24 bare BBR connections on the same link, and gets 4.9 Gbit/s cold and
  6.1 warm. A move gets 5.0 to 5.8.
- Headers, parity and repairs added 6.8 to 7.8% to 4 GB at 4 Gbit/s (`aca5f32`), where the aim is 6%. Headers take 4.6%, and most of the rest goes in the first seconds, so a short move pays more. Over TCP they add up to 5%.
- A move home takes a round trip or two more than a move out, since the order to stop and the source's vote both cross the link.
- Where the job's directory is [served from home](../../docs/files.md), the program and the rank's files are opened again while its pages
  arrive. That takes several round trips, which a small image does not hide, and file locks add a few more.

## Real programs

Real ranks send less than they hold. Zero pages are dropped, pages that a node's arrivals share cross once, and the rest is
compressed while the link is the slower part. Samples of OASIS, ScaLAPACK and an mpi4py program compressed to 22%, 44% and 30%.

Pages that a rank has left alone since it arrived cross before the stall. These are three moves home each, with `causeway move`, over
100 Mbit/s and 60 ms on a shared machine. The whole move took as long either way.

| Program | Stall after a stay of 3 s, when nothing goes ahead | After 6 s |
|---|---|---|
| `tests/outside/eigenvalue.py`, 6 ranks | 3.8 to 4.6 s | 0.45 to 0.60 s |
| Meep, an electromagnetic stencil code, 4 ranks on a grid of 120 cubed | 23.9 to 24.4 s | 16.9 to 17.1 s |

## Spot notices

`bench/spot` warns 50 cloud nodes at once, each with one rank of 500 MB, on the reference link at 10 Gbit/s and with snapshots off. These are
three runs on an otherwise idle machine of 32 AMD EPYC cores, which ran all the hosts. Each made one resize.

| The ranks go | Moved after | Nodes empty after |
|---|---|---|
| To 10 other nodes of the cloud | 13.0 to 14.4 s | 13.9 to 15.2 s |
| Home (`--spared 0`), for which the link alone needs 20 s | 27.1 to 29.0 s | 27.9 to 30.0 s |

With snapshots, a node is empty only once a new snapshot does without it, which may be well after its ranks have left. With ranks of 20 MB, in one run of a development build on a busy
machine, that was one resize, 4.8 s and 8.9 s. It has not been run with 500 MB, whose images do not fit one machine.
