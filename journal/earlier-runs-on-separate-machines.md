# Earlier runs on separate machines

These were the manual's figures until [the proof at scale](the-proof-at-scale.md). Each names its commit.

`bench/hosts` runs the [scale measurements](../bench/results/scale.md) from a list of hosts, with only `init`, `agent`, `relay` and `registrar`.
Firewall rules admit only the relay port between domains, and no disk is shared. Round trips are 30 ms (home and east), 60 ms (home
and west) and 80 ms (the clouds), with 0.1% loss each way and an MTU of 1,500.

`bench/cycle` takes the main job through a burst on such hosts, and `bench/phases` says [where its time went](where-the-time-goes.md).

Each figure is one run, unless several are listed. Nodes were virtual machines with one AMD EPYC core, and their speed varied
from run to run. Their network is a tunnel that uses that core. Between neighbours it has a 2 ms round trip, and `iperf3` gave 400 to 520
Mbit/s over TCP and 300 to 770 over UDP. A relay's tunnel was full at 30,000 to 39,000 small packets a second each way.

| Machines | 12 | 100 | 1,000 |
|---|---|---|---|
| Nodes at home, and in each cloud | 2, 2 | 23, 34 | 247, 372 |
| Relays a domain, and their cores | 2, 1 | 3, 4 | 3, 4 |
| Ranks | 16 | 184 | 2,000 |
| Commit | `aa9a5cb`; `631f551` for the burst and faults | `631f551` | `54c5947`; with the changes of `eba2698` and `7ecfd6a` for the burst |
| Start, to the end of the first barrier, s | 0.59, 0.59, 0.68 | 0.71, 0.70, 0.69 | 1.35, 1.34, 1.14 |
| A quarter of the ranks `join`, s | 0.72, 0.81, 0.82 | 0.80, 0.85, 1.01 | 1.04, 1.16, 1.17 |
| Their stall, s | 0.08 | 0.08 to 0.09 | 0.12 to 0.14 |
| They `leave`, s | 0.57, 0.54, 0.58 | 0.49, 0.47, 0.47 | 0.79, 0.83, 0.77 |
| `join` and `leave` with a relay killed, s | 0.81, 0.41 | 0.91, 0.46 | 1.29, 0.84 |
| Allreduce and `MPI_Comm_split`, ms; the longest way is 40 | 46, 46 | 53, 52 | 55, 64 |

## The burst

The coupled model starts with eight ranks to a core at home. A relay is killed during the `shrink`.

| Machines | 12 | 100 | 1,000 | 1,000 |
|---|---|---|---|---|
| State of a rank, MB | 20 | 20 | 1 | 5 |
| History recorded, and clean | yes | yes | no | yes |
| Steps a second at home | 0.295 | 0.174 | 0.199 | 0.166 |
| In the burst | 0.532 | 0.331 | 0.423 | 0.144 |
| At home again | 0.264 | 0.169 | 0.200 | 0.151 |
| Gain, and its forecast | 1.8, 2.0 | 1.9, 2.4 | 2.1, 2.6 | 0.9, 1.9 |
| `grow` and its stall, s | 14, 5.1 | 29, 19 | 28, 20 | 64, 55 |
| GB across | 0.18 | 4.1 | 3.8 | 12.2 |
| `shrink` and its stall, s | 5.5, 3.8 | 19, 13 | 36, 31 | 108, 50 |
| The bits and history file of an undisturbed run | yes | yes | yes | not compared |

Three relays carry 1.5 to 1.8 Gbit/s of a move, which is about what their tunnels do. Each component must fit one cloud, so the gain
cannot pass 2.7 with 100 or 1,000 machines. The last run lacks `7ecfd6a`. `--history` has every remote rank write home through the relays,
which probably cost that run its gain. It also slowed a join of 500 to 2.8 to 4.0 s. That history was clean too.

## A burst with snapshots

2,000 ranks of `coupled --real-memory --memory 50 --work 10 --iterations 2 --tile-files 400 --shared-file 400` ran once on a release build of `ad6b080`, with default settings. There were 244 nodes at home, 370 in each cloud,
four eight-core relays a domain, an MTU of 9,000 and no firewall rules. Every node had its own copy of the program and its libraries.

| | |
|---|---|
| Steps a second at home, and in the burst | 1.94 to 2.14; 2.64, and 2.75 after a relay lost power. The gain was 1.3, and its forecast 1.5 |
| `grow` and its stall | 102 and 92 s, while 41 GB crossed. The forecast stall was 181 s |
| `snapshot` | Safe after 7.9 s. The job lost about 4.5 s |
| A cloud node loses power | Given up after 5 to 8 s. The rollback took 1.9 s, and 57 s of work was done again |
| A step that writes 20,003 files, 3 GB in all | 33 s |
| `shrink` and its stall, with that relay still dead | 133 and 109 s, while 47 GB crossed |
| Against an undisturbed run | The same checksum after 439 steps, and the same files |

At that gain the two stalls take ten minutes of burst to win back, and this one was shorter.

## A move against the raw ports

On 141 machines with three eight-core relays a domain and an MTU of 9,000, a release build of `f2849d2` moved 64 ranks of `patterns --memory 60` from home into both clouds and back. That is 3.84 GB which do not compress.
Just before, `iperf3` passed 4.7 Gbit/s through home's relays: in over TCP from 24 nodes, and at the same time out in datagrams of 1,472 bytes to all six cloud relays.

| | Command, s | Stall, s | GB on the wire | Gbit/s in the stall | Share of the raw ports |
|---|---|---|---|---|---|
| Out, `--snapshots off` | 9.5 | 9.0 | 4.13 | 3.7 | 79% |
| Back | 12.9 | 12.2 | 4.36 | 2.9 | 61% |
| Out, by default | 12.7 | 11.1 | 4.14 | 3.0 | 64% |
| Back | 19.3 | 10.8 | 4.20 | 3.1 | 66% |

The aims of 80%, and of 1.06 bytes on the wire for each coded one, are missed. The raw ports were measured outward only.

## Traffic

    bench/hosts measure HOSTS DIR traffic --ranks N --busiest 5 --tick-ms 1

`examples/traffic.c` runs with two ranks on each one-core node, eight-core relays, an MTU of 9,000, and 60 ms and 0.1% loss between all domains. These runs had no firewall rules and no
snapshots. One rank in 32 gets five times the mean. Times are p50 and p99 in ms, from when a message was due. In every run that ended, each message arrived once and in order.
The rows of 256 ranks are of `f2849d2`, with the round trips at the top of this page. All else here is of earlier code, whose hosts did not write in step.

| Ranks; nodes; relays a domain | A second, a rank | Seconds | In all | Within a domain | Across |
|---|---|---|---|---|---|
| 256; 128; 3 | 10,000 | 63 | 2,560,000: held | 24, 52 | 55, 82 |
| | 15,000 | 23 | 3,840,000 | 25, 82 | 56, 104 |
| 1,024; 512; 6 | 1,000 | 10 | 1,024,000 | 21, 42 | 56, 90 |
| | 5,000 | 28 | 5,120,000 | 22, 70 | 58, 139 |
| | 10,000 | 63 | Not held: rank 0 sent about 7,000 a second, and the run was stopped after 90 s | | |

The aim is 20 million a second from 2,000 ranks, with a p99 of 70 ms. That size was not run, and that p99 was missed at every size. The first run on 512 nodes, 12 s at 3,000 a second, had not
ended after 35 s, and why is not known. At 10,000 a second many nodes' one core was full, with the tunnel's work included.

Overload leaves a backlog. With 256 ranks offered 40,000 a second for 12 s, and shedding, they delivered 1.9 to 6.6 million of each second's messages, at a p99 of 3 to 13 s. It was still 9 s seven seconds later.
A busy receiver was then stopped for 5 s, and six seconds after that the p99 was 2 s. The aim of the usual p99 within 2 s is missed.

## Faults

`bench/hosts measure --history endure` joins, moves and removes ranks for over a minute. Meanwhile a relay and the leading registrar lost
power, one relay was isolated, and west was cut off for 14 s. Both histories were clean.

| Machines | Done | Refused during the cut | Pending at the cut, and settled |
|---|---|---|---|
| 12 | 26 | 2 | 1 |
| 100 | 22 | 3 | 0 |

## Processor time and memory

Over nine minutes of bursts, joins and traffic on 1,000 machines. Memory is the peak resident size, with up to 20 MB of program text.

| Role | Share of a core | MB | Target |
|---|---|---|---|
| Agent (six sampled) | 1 to 1.5% | 48 to 68 | 50; missed while ranks move |
| Relay | 25 to 37% | 225 to 363 | 256; missed by all but one |
| Registrar | under 4% | 31 | |

Apart from the traffic, this page's runs are of code that neither [defers frames](../docs/internals/messages.md#many-small-messages) nor bounds a relay's queues in sum.
