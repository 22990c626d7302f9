# Figures of earlier releases

These figures were published with releases up to 6ecf0dcb, and each section names its commit. They are kept as they stood, to show what each design once gave.
Much of the code has changed since, so they say little about today's speed. [`bench/results`](../bench/results) has the current ones.

## A burst, and placement

![Steps a second through a burst](burst-of-0.3.0.svg)

Figures are three runs on an otherwise idle machine of 32 AMD EPYC virtual cores, unless marked. The lab has
4 nodes at home and 8 in each of two clouds, each pinned to one core. Links have a 60 ms round trip, 0.1% loss and
10 Gbit/s. Every program has 16 ranks, each with 20 MB of incompressible state and about 0.1 s of compute a step.

### The main number

    bench/burst --json burst.json && bench/plot burst.json > burst.svg

The coupled model runs for 60 s: 10 s at home, 40 s with the clouds on offer, and 10 s at home. The clouds see
none of home's disk. Every strategy's history file, and the burst's final state, must equal an undisturbed run's.
The commit is `862f1c7`, and the plot shows the first run.

| Strategy | Steps an hour | Burst's ratio to it |
|---|---|---|
| Never bursting | 9,635, 9,554, 9,581 | 2.73, 2.78, 2.72 |
| Stop, write restart files, start again | 26,580, 26,520, 26,160 | 0.99, 1.00, 1.00 |
| **`grow`, then `shrink`** | **26,340, 26,520, 26,040** | |

With four times the cores for two thirds of the time, 3.0 is the most that any strategy could reach.

Stop-and-restart is as fast. The model really writes its restart files, ends, and starts again from them across the same
links, but it has every advantage: it can stop after any step, there is no batch queue, the placement is the best by hand, and
Causeway carries its files and messages through the firewalls. It stands still for longer than a move does, and `grow` spends the
difference on watching the job. What `grow` saves is the restart code and the choice of placement, not time.

| Phase | Runs |
|---|---|
| Steps a second at home | 2.69, 2.65, 2.64 |
| Steps a second in the burst | 10.09, 10.13, 9.96, which is 3.8 times home |
| `grow`, with its watch | 2.29, 2.07, 2.06 s |
| Its stall, while 355 MB cross, and the forecast | 0.41, 0.40, 0.40 s; 0.71, 0.70, 0.73 s |
| `shrink` | 0.80, 0.77, 0.93 s |
| Its stall, and the forecast | 0.51, 0.47, 0.62 s; 0.64, 0.65, 0.73 s |
| Longest step on the way out, moved and restarted | 0.78, 0.79, 0.74 s; 1.95, 1.64, 1.62 s |
| Longest step on the way back, moved and restarted | 0.75, 0.49, 0.79 s; 2.32, 2.06, 2.16 s |

The forecasts of a stall are 0.1 to 0.3 s too long. On links that have carried no bulk data yet, `grow` assumes 1 Gbit/s, and here forecast 1.5 s.

#### Ranks of 1 GB

    bench/burst --stalls-only --home-nodes 1 --memory 1000

Four ranks, which share one core at home. The whole lab had 10 of the machine's cores while another benchmark used the rest, so
the two rows compare with each other and not with the [speed of a move](#move-speed). The commit is `d2bc498`.

| Longest step | On the way out | On the way back |
|---|---|---|
| Moved | 9.1, 8.4, 7.7 s | 10.0, 8.6, 8.6 s |
| Restarted from files | 17.7, 13.3, 12.8 s | 14.5, 14.3, 13.7 s |

### The reference cycle

    bench/burst --reference

The same comparison with the habits of real models: two OpenMP threads a rank, a coupler rank with blocking sends, 150 small files and a shared record of 10 MB every
48 steps, restart dumps, forcing, and 200 MB a rank that compresses to a third. Nodes have two cores, links carry 4 Gbit/s, and the burst lasts for 120 s of 180.
Every file must equal an undisturbed run's. `--scale` shrinks the memory and the times together.
It also times stock MPICH at home, with one single-threaded rank a core. `--lose-every SECONDS` silences cloud nodes in turn, and `--against FILE` takes all but the burst from an earlier `--json`.

The ceiling is worked out from one rank's step on a core of its own, timed at the start. Fifteen ranks share four cores at home, the ocean has a core for each rank in the burst,
and each stall is the coded memory over the two links, 1.1 s.

    bench/burst --reference --burst-only

With default settings, so with snapshots, all three runs gave an undisturbed run's bits and files. Never bursting and stop-and-restart were not timed on this cycle.

| | `083da49` | Ceiling |
|---|---|---|
| **Steps an hour** | **19,320, 19,480, 20,120** | 28,242, 29,100, 29,223 |
| Share of the same run's ceiling | 68, 67, 69% | |
| Steps a second at home | 2.55, 2.55, 2.55 | 2.80, 2.88, 2.89 |
| In the burst | 7.53, 7.62, 7.88 | 10.49, 10.80, 10.85 |
| At home again | 2.34, 2.32, 2.41 | |
| Started in the clouds and never moved | 7.31, 7.28, 7.53 | |

The aim of 80% of the ceiling is missed. [Later code's figures](../bench/results/burst.md) are with the benchmarks. [The journal](baseline.md#against-the-baseline) compares earlier builds.

| Resizes | `083da49` |
|---|---|
| `grow`, s | 9.07, 10.12, 9.80 |
| Its stall, and the forecast, s | 3.70, 4.61, 4.18; 4.06, 4.12, 4.05 |
| Longest step on the way out, s | 4.36, 5.21, 4.83 |
| MB across | 1,030, 999, 1,012 |
| `shrink`, s | 12.08, 12.92, 11.92 |
| Its stall, and the forecast, s | 3.55, 2.91, 3.97; 2.14, 1.83, 1.82 |
| Longest step on the way back, s | 3.58, 5.86, 6.59 |
| MB across | 1,169, 1,130, 1,145 |

Stalls are 2.7 to 4.3 times the ceiling's. `shrink` ends only with a safe snapshot.

A habit's cost is what the three steps after it take beyond the median step, as a share of the phase. At home every share is under 1%.

| In the burst | `083da49` |
|---|---|
| The median step, ms | 117, 117, 114 |
| Daily output and coupling, which are not timed apart | 7.1, 8.0, 7.7% |
| Forcing | 0.6, 0.7, 0.4% |
| Restart dumps | 3.4, 1.6, 1.8% |
| All other steps | 0.4, 0.7, 0.4% |
| The median step at home, ms | 387, 389, 389 |

The habits take 10 to 12% of the burst. More is lost in the ordinary step, which takes 114 to 117 ms where the ceiling's takes 92 to 95; that gap has not been traced.

### Real models

Three runs each, on a development build of `3fd938e`, with default settings and the reference link. The clouds saw none of home's disk. The machine had 32 cores and ran nothing else,
but except for CloverLeaf two labs ran at a time, on 16 cores each. After every `grow` the results equalled stock MPICH's bit for bit.

| Program | Ranks | Nodes at home, and on offer | Compared |
|---|---|---|---|
| MITgcm, `verification/cpl_aim+ocn`, 480 hours with daily diagnostics | 1 + 3 + 3 | 2 and 8, of one core | 2,066 data and meta files |
| CloverLeaf, 960 squared | 4, with 4 threads each | 1 and 4, of four cores | Each step's line and the field summaries |
| LULESH, `-s 30` | 8 | 2 and 8, of one core | Each cycle's line and the final energy |
| miniWeather, 800 by 400, with a parallel netCDF record every 120 steps | 8 | 2 and 8, of one core | Its output file |

| Steps a second | At home | After `grow` | Gain | Forecast |
|---|---|---|---|---|
| MITgcm | 5.13, 4.61, 4.94 | 8.08, 7.38, 8.07 | 1.57, 1.60, 1.64 | 1.24, 1.32, 1.24 |
| CloverLeaf | 16.1, 18.0, 15.0 | 48.4, 49.2, 37.4 | 3.01, 2.73, 2.49 | 2.98, 2.92, 2.91 |
| LULESH | 8.14, 9.76, 9.73 | 26.6, 23.8, 25.9 | 3.27, 2.44, 2.66 | 3.09, 3.44, 3.39 |
| miniWeather | 19.1, 13.8, 18.5 | 29.3, 30.9, 31.9 | 1.54, 2.24, 1.73 | 2.31, 2.75, 2.31 |

No `grow` made a job slower. The aim is a forecast within 20% of the gain. Five of the twelve are, and the worst is 50% too high.

| Steps a second | Causeway | Compared with | Ratio | Aim |
|---|---|---|---|---|
| MITgcm after `grow`, and started on the same nodes with no delay and a shared disk | 8.08, 7.38, 8.07 | 11.2, 11.8, 11.6 | 0.63 to 0.72 | 0.9 |
| MITgcm over two clouds with `--sends buffered`, and tuned Open MPI 5 on an open lab with a shared disk | 8.62, 8.83, 8.67 | 4.37, 4.79, 5.20 | 1.67 to 1.97 | 2 |
| CloverLeaf in the burst, and stock MPICH's best on 16 cores in shared memory | 48.4, 49.2, 37.4 | 74.4, 98.2, 66.1 | 0.50 to 0.65 | 0.9 |
| CloverLeaf at home, and stock MPICH's best on 4 cores | 16.1, 18.0, 15.0 | 39.2, 42.7, 40.4 | 0.37 to 0.42 | 0.9 |

All four aims are missed, and [the journal](real-models.md#what-is-still-lost) has the known causes. Over two clouds, tuned MPICH 5 made 0.2 steps a second in its one run, and untuned Open MPI was not timed.
Stock MPICH had one thread for each core, and CloverLeaf's burst was timed over 3 s.

#### MITgcm

On a development build of `09dd733`, the coupled case also ran for 1,200 model hours while a relay and then a node were killed. The rollback took 0.9 s. Of its 2,201 files, 2,194 equal
stock MPICH's. The others are logs with timings, host names and the values of handles.

### Automatic placement

    bench/placement --seconds 2

Steps a second, over 2 s each, on commit `d2bc498`. The programs are `examples/coupled` and `examples/patterns.c`.
The last two rows are single runs of an earlier commit, over 3 s each.

| Program | At home | After `grow` | Gain | Forecast | Same placement, no delay | Best by hand |
|---|---|---|---|---|---|---|
| Coupled model | 2.67, 2.66, 2.63 | 10.36, 10.32, 10.12 | 3.84 to 3.88 | 3.95 to 3.97 | 10.21, 10.20, 9.76 | 10.28, 10.18, 10.12 |
| Ensemble of 4 interleaved members | 2.18, 2.19, 2.17 | 8.25, 8.30, 8.30 | 3.78 to 3.83 | 3.66 to 3.90 | 8.44, 8.39, 8.44 | 8.22, 8.30, 8.39 |
| Pipeline of 4 stages | 2.20, 2.17, 2.17 | 8.17, 8.26, 8.24 | 3.70 to 3.80 | 3.94 to 3.98 | 8.10, 8.57, 8.49 | 8.48, 8.51, 8.45 |
| One stencil, 4 nodes a cloud on offer (two runs) | 2.17, 2.17 | 2.18, 2.18 | | refused | 2.16, 2.17 | 2.17, 2.17 |
| Coupled model, components interleaved | 2.56 | 10.13 | 3.96 | 3.81 | 10.20 | 10.23 |
| One stencil | 2.17 | 4.30 | 1.98 | 1.99 | 4.25 | 4.28 |

The placements by hand put one half of the groups in each cloud. `grow` is within 4% of them and of its own speed with
no delay, and its forecasts are within 7%.

The stencil is the losing case. All its ranks wait for each other twenty times a step, so it can only move whole.
It gains 2 from four times the cores, since one cloud has twice home's, and nothing when no cloud is larger than home.
`grow` then refuses. Split by hand it made 0.96 steps a second over two clouds, and 0.72 over three domains.

### MPICH and Open MPI

    bench/placement --peers target/peers

The peers cannot cross the firewalls or move, so they start on an open lab with the same links: on the first 16
nodes in order, and placed as `grow` would. Each cell is the median of three runs' steps a second, in order / placed. The tuned settings are in
`bench/lib/peers.py`.

| Program | MPICH 5 | Tuned | Open MPI 5 | Tuned |
|---|---|---|---|---|
| Coupled model | 0.35 / 7.6 | 0.36 / 7.9 | 0.40 / 9.0 | 0.46 / 9.7 |
| Ensemble | 0.93 / 8.0 | 1.23 / 7.5 | 0.93 / 8.3 | 0.92 / 7.4 |
| Pipeline | 7.4 / 7.4 | 7.6 / 8.6 | 8.5 / 8.6 | 8.6 / 8.5 |

The best single runs were 0.48 / 10.3, 1.25 / 8.3 and 8.7 / 9.3. Against the best peer started in order, `grow` is 22 times as
fast on the coupled model and 6.7 times on the ensemble. That is placement, and not transport: given the same placement, Open MPI is within 6%.

On the pipeline the target of twice the peers' speed is missed: Open MPI is 4% faster. Rank order already keeps each stage
in one domain, so compute bounds every library. Four times home's speed, 8.7 steps a second, is all that the cores allow.

### What placement costs

Taken on a shared, busy machine.

| | Figure | Command |
|---|---|---|
| Counting, for a message sent, collected and received | 14 ns; 152 ns for 30 s after a planner asks | `cargo bench -p causeway-placement` |
| Playing and planning 10,000 ranks on 3,512 nodes | 0.09 s | `cargo test -p causeway-placement ten_thousand -- --nocapture` |

For a real ocean model's 4,900 messages in a step of 0.13 s, counting comes to 0.05% of the step, or 0.6% while
watched. That is arithmetic, not a measurement. A program that does nothing but send small messages pays more.

## Files from afar

    bench/files --mbit 5000

A rank in a cloud uses home's directory over a link of 60 ms, 0.1% loss and 5 Gbit/s. Three runs of commit
`84ab7e9`, on a machine of 32 AMD EPYC virtual cores that ran nothing else. All that is read is checked, and each
transfer starts on a link that has not yet carried bulk data in that direction.

| Case | Aim | Runs | |
|---|---|---|---|
| A log line with `fflush`, p99 | No wide-area wait | 245, 293, 259 µs | met |
| Write 2,000 MiB | 70% of the link | 80, 78, 79% | met |
| Read 2,000 MiB | 70% of the link | 76, 77, 77% | met |
| 10 ranks of one node read 200 MiB each | | 74, 76, 72% | |
| 500 ranks on 20 nodes read 64 MiB | Once a domain | 1.13 times its size crossed in each run | met |

Parity and headers add 10 to 13% to what crosses, so about 90% of the link is the most that a file can get. The rest is lost
in the first 1.5 s of these 4.3, while the link finds its rate.

### Small files and records

One rank in a cloud, on a lab with a round trip of 60 ms and `--snapshots off`. These are development builds on a machine that was overloaded by other work, so
only the counts of round trips carry over. A snapshot that falls inside a case adds its own stall.

| Case | Runs |
|---|---|
| 50 files of 90 kB, each looked for, made, written and closed | 0.23, 0.24, 0.26 s |
| 200 records of 800 bytes, written, read and rewritten | 0.08, 0.09, 0.05 s |
| A rank's 10 files with Fortran's `status='new'`, among 24 ranks on 12 nodes | 0.7 to 0.8 s the first time, then 0.04 s |

## Libraries and collective files from a cloud

    micromamba create -p ~/netcdf -c conda-forge 'libnetcdf=*=mpi_mpich*'
    bench/shared-files --netcdf ~/netcdf

The link has 60 ms, 0.1% loss and 10 Gbit/s, and the clouds see none of home's disk. Three runs each of `24a86b7` and `f600a81`, in turn, on a machine of
32 AMD EPYC virtual cores that ran nothing else. All that is read is checked, and each netCDF file is compared with one written at home. Times are in seconds.

| Case | Aim | `24a86b7` | `f600a81` | |
|---|---|---|---|---|
| The stall of a move out, with 100 libraries in the job's directory | 1 | about 26, from a busy machine | 0.46, 0.40, 0.42 | met |
| A job that starts in a cloud with those libraries | | | 7.1, 7.2, 7.1 | see below |
| A netCDF-4 record of 10 MiB from 8 ranks, 1 variable | 0.4 | 0.29, 0.30, 0.30 | 0.13, 0.10, 0.09 | met |
| 20 variables | 0.4 | 3.15, 3.14, 3.15 | 0.18, 0.18, 0.17 | met |
| 20 variables and `nc_sync` | 0.4 | 3.34, 3.31, 3.34 | 0.28, 0.28, 0.28 | met |
| `MPI_File_read_all` of 256 MiB by 32 ranks on 8 nodes, a run each | | 0.65, 0.59, 0.60 | 1.07, 1.20, 1.04 | slower; see below |
| In runs of 8 B | Near a run each | 1.24, 1.23, 1.20 | 1.40, 1.34, 1.31 | |
| In runs of 1 KiB | | 19.7, 19.8, 19.9 | 1.31, 1.21, 1.31 | |
| In runs of 128 KiB | | 3.75, 3.79, 3.80 | 1.37, 1.25, 1.25 | |
| `MPI_File_write_all` of the same, a run each | | 0.69, 0.66, 0.64 | 0.43, 0.45, 0.42 | |
| In runs of 8 B | | 1.08, 1.03, 1.05 | 0.81, 0.66, 0.62 | |
| In runs of 1 KiB | | 0.72, 0.73, 0.70 | 0.56, 0.64, 0.58 | |

The records' times hold while all of a file's ranks are in one cloud. If they span domains, each of HDF5's own collective calls crosses the link.

These cases have changed since. Their figures are from development builds on an overloaded machine, with no loss and `--snapshots off`.

| Case | Runs |
|---|---|
| A job that starts in a cloud with 100 libraries, where `run true` takes 0.77 | 1.81, 1.42, 1.54, 1.37 |
| A third of them of 1.5 MB | 2.26, 1.98, 1.84, 1.81 |
| A record of 4 variables, from one cloud | 0.15, 0.20, 0.20, 0.19 |
| From home and a cloud | 1.81 |
| From two clouds | 2.11 |

The slower read was the first of a file that had just been written. Home starts writing such a file's pages back before a cloud may keep them, which takes 0.13 s here for 256 MiB. The rest of
the difference has no known cause. The benchmark times that first read apart.

## Waiting, shared cores and floods

### A waiting rank

A rank that waited 12 s in a barrier used 0.9 to 1.7 ms of CPU, about 0.01% of a core. The program is
`tests/delivery/programs/absent.c`, on a lab with 60 ms between domains; four ranks, one run, on a shared machine.

### Eight ranks a core

    bench/messaging --scenes shared --libraries causeway --seconds 2

Each rank computes, exchanges an 8 KB halo and joins an allreduce. The lab has 8 nodes of one core each, on an otherwise idle virtual machine with
32 AMD EPYC cores. The last row is `bench/programs/crowd.c`: the same step in shared memory, with no MPI and no network. Three runs at commit 862f1c7:

| Compute, a rank a step | Compute alone, ms | With messages, ms | Cost beyond compute |
|---|---|---|---|
| 2.7 ms | 21.8, 21.8, 21.7 | 23.5, 23.1, 25.0 | 8%, 6%, 15% |
| 0.7 ms | 5.98, 5.85, 5.56 | 6.38, 6.95, 6.40 | 7%, 19%, 15% |
| 0.7 ms, with no MPI | 5.10, 5.15, 5.11 | 5.41, 5.33, 5.36 | 6%, 3%, 5% |

The aim of 15% holds for the longer step, and is missed for the shorter: compute alone is noisy there, and against a quarter of the first row's it costs 17 to 28%.
Messages take about 0.15 ms a rank a step. In a profile the kernel had 9% of the cores' time, for waking ranks and for the network between nodes, the library
and its copies 5%, and 4% was idle while the allreduce passed between nodes.

### A flooded rank

500 senders offered 500 MiB to a sleeping rank, which then received each sender's last message first. Its resident
memory peaked at 98 MiB. The program is `tests/delivery/programs/flood.c`, with 128 messages of 8 KiB a sender; one run.

## Relays and links

The machine has 32 AMD EPYC virtual cores and ran one case at a time, but its host has other tenants: it waited for 0.1, 0.6 and 0.3 cores' worth of the host's
processors in the three runs. The commit is `862f1c7`, and `84ab7e9` for TCP.

Rows marked † are of `75feef8`, on an idle machine of the same kind. All others are older than [the forwarder](../docs/internals/messages.md#many-small-messages) and its use of all links.
[The journal](one-forwarder.md#against-030) compares the marked cases with 0.3.0.

### Small messages

In ms. The aims are a p99 within 10 ms of the one-way delay, and a p99.9 within a round trip of it.

| Case | p99 | p99.9 | Wide-area bytes a byte | |
|---|---|---|---|---|
| `light`: 20,000 a second | 33, 33, 32 | 34, 34, 34 | 1.85 | met |
| `loss-0`: a million a second | 35, 32, 32 | 44, 34, 33 | 1.20 | met |
| `loss-1` | 33, 35, 34 | 34, 37, 34 | 1.29 | met |
| `rtt-30`, 1% loss | 19, 19, 19 | 19, 21, 19 | 1.29 | met |
| `rtt-160`, 1% loss | 84, 86, 84 | 85, 88, 85 | 1.29 | met |
| `stopped`: beside a flooded host that is paused | 33, 33, 34 | 33, 34, 36 | | adds nothing to `loss-0` |
| `mpi-60`: 16 MPI ranks at 10,000 a second, hot receivers, 1% loss | 35, 36, 35 | 36, 37, 37 | | met |
| `mpi-30` | 20, 21, 21 | 21, 22, 22 | | met |
| `mpi-160` | 85, 86, 86 | 86, 88, 88 | | met |
| `mpi-dead`: `mpi-60` with a relay dead | 35, 35, 35 | 36, 36, 37 | | met |
| TCP, `light` | 104, 104, 92 | 109, 143, 107 | 1.7 | missed |
| TCP, `loss-1` | 415, 502, 149 | 470, 602, 176 | 1.19 | missed |

On TCP each loss costs a round trip, and at 1% its rate is unsteady: the third run carried 40% of the load.

### Capacity and faults

| Case | Aim | Result | |
|---|---|---|---|
| `one-relay`: p99 at 2.5 M a second, on four cores | 40 ms | 33, 35, 33 | met |
| `one-relay-full` †: the most messages a second | | 2.97, 3.12, 3.21 M | |
| `three-relays-full`, at 20 Gbit/s | 2.5 times one relay | 8.6, 7.3, 7.7 M: 2.7, 2.3 and 2.0 times that commit's 3.2, 3.1, 3.9 M | met in one |
| `overload`: twice what 1 Gbit/s carries; the share of the link that is messages and their mesh headers | 90% | 92% in each | met |
| Its queue in one relay, sampled once | 20 ms | 7, 7, 8 | met |
| `mpi-kill`: the worst delay | 500 ms | 166 in each; on TCP 209, 254, 227 | met |
| `mpi-pause` | 500 ms | 356, 352, 356; on TCP 532, 455, 451 | met, but for one run on TCP |

A link's sending thread bounds one relay. Each pair of hosts keeps to one relay, so with eight senders the busiest of three carries 40%, which allows 2.5 times at most.
With twelve senders (`three-relays-many`) it carries 35%, and they reach 8.6, 7.8 and 8.3 M. Six relays, their senders and the delay line also share the one machine,
and the rate falls when its host withholds processors.

### Bulk data

The aims are 80% of the link, and at most 10 ms added to the p99 of small messages beside it, which is 33 ms alone.

| Case | Gbit/s of checked data | Small messages' p50, ms | p99 | |
|---|---|---|---|---|
| `bulk`: 16 streams | 9.0, 9.0, 9.0 | 33, 33, 33 | 41, 38, 75 | latency missed in one |
| `bulk-one`: one stream | 8.7, 9.0, 9.1 | 32, 34, 32 | 213, 41, 37 | latency missed in one |
| `bulk-1g` †: a link of 1 Gbit/s | 0.89, 0.89, 0.88 | 33, 33, 33 | 39, 38, 38 | met |
| `shallow`: 1 Gbit/s, 2 ms queue | 0.81, 0.78, 0.65 | 31, 31, 31 | 33, 53, 34 | met in one |
| TCP, `bulk` | 7.4, 7.1, 7.4 | 68, 166, 66 | 383, 532, 560 | missed |
| TCP, `bulk-1g` | 0.91, 0.91, 0.87 | 149, 187, 167 | 279, 327, 295 | latency missed |

A p99 covers only 40 ms of a run, so one repair of a round trip, or one stall of a host, decides it. On a 2 ms queue a stall's burst overflows the queue, and costs a cut too.
On TCP the kernel's BBR fills the path's queue, and small messages wait in it.

In `bulk-1g`, 2.7, 2.4 and 2.5% of all packets overflowed the link's queue, counting the first 2 s, when streams still used all nine links from the start.
With the forwarder, `bulk` has only been run on a crowded machine, where it gave 8.3 and 5.9 Gbit/s.

#### On a second machine

Four runs of the cases that need the most processor time, on another machine of the same kind:

| Case | Runs |
|---|---|
| `one-relay`, p99 in ms | 114, 34, 37, 38 |
| `one-relay-full` and `three-relays-full`, M a second | 3.1, 3.3, 2.8, 3.1; 6.8, 6.3, 5.4, 7.6 |
| `bulk`: Gbit/s, and p99 | 9.1, 8.9, 9.0, 9.1; 38, 39, 43, 42 |
| `bulk-one` | 9.2, 9.1, 9.0, 7.9; 37, 39, 38, 48 |
| `shallow` | 0.81, 0.74, 0.84, 0.76; 34, 34, 33, 35 |

### Beside a TCP flow

Gbit/s on a link of 0.5 Gbit/s with no loss, over 10 to 20 s. The aim is that TCP keeps half of an equal share, which is 0.125.

| Case | Relays | TCP | |
|---|---|---|---|
| `cubic` | 0.24, 0.21, 0.24 | 0.24, 0.27, 0.24 | met |
| `cubic-shallow`: 2 ms queue | 0.28, 0.24, 0.33 | 0.03, 0.02, 0.02 | not shown |
| `cubic-shallow-alone` | | 0.04, 0.07, 0.14 | |

The last row shows that the lab cannot judge a 2 ms queue: with the link to itself, Cubic misses the aim there in two runs of three.

### The link alone, in a model

    cargo test -p causeway-link --test paths -- --nocapture

This runs the real link protocol in virtual time, so its figures are the same everywhere. It shows what the protocol does when hosts keep up.
Latency is above the one-way delay.

| Path | Result |
|---|---|
| 1,000 to 500,000 messages a second, 30 to 160 ms, up to 1% loss | p99 at most 2.4 ms, p99.9 at most 3.1 ms |
| Bulk data at 20 Mbit/s to 3 Gbit/s, 30 to 160 ms, queues of 20 or 200 ms, up to 1% loss | 82 to 94% of the link; small messages' p99 is 4.4 to 8.4 ms |
| Bulk data on a queue of 2 ms | 82 to 88% of the link |
| On a queue of 0.5 ms | 75 to 80% |
| With clocks that drift by 30 to 200 ppm | 78 to 87% on a queue of 0.5 ms, and 91% on one of 20 |
| Packets up to 20 ms late, or outages for 1.5% of the time | 88% or more of the calm rate |
| Twice the load that fits | 94% of the link |
| Beside Cubic on a 2 ms queue | TCP gets 26 to 39%, and the links 45 to 58% |
| Beside Cubic on a 20 or 100 ms queue | TCP gets 80 to 85%, and the links 14 to 18% |

## Snapshots and recovery

### In the reference cycle

    bench/burst --reference --burst-only --kill-node --snapshots 15

One run of `ee89b14` lost a cloud node half-way through [the burst](#the-reference-cycle), and ended with the bits and files of an undisturbed run. The rollback took 1.6 s, but the job made no new step for 36 s, where the aim is 15.
With no spare node it then made 5 to 6 steps a second in place of 8, and did its lost work again at that speed. No other period was tried.

### An hour of losses

These runs used `bench/attrition` of their own commits, which had no [standing offer](../docs/how-to/burst.md#the-offer-stands).
The ocean runs in one cloud, the atmosphere in another and the coupler at home, with default settings, on the reference link. About every 40 s a node with a rank, or now and then two, is rebooted, replaced or paused
for up to 20 s, and the ranks are then spread out again. Each row is one run of a development build, with replicas, on a machine that was busy with other work.

| Model | Commit | Minutes | Nodes struck | Rollbacks | Against an undisturbed run |
|---|---|---|---|---|---|
| The example | `2838b51`, before its rebase | 60 | 105 | 87 | The same checksum, 2,703 lines and 1,629 files |
| The example, `--gap 10 --seed 5` | `5637f7d` | 13 | 38 | 29 | The same checksum, 679 lines and 363 files |
| MITgcm's coupled case, struck in the same way | `2838b51`, before its rebase | 60 | 104 | 89 | The same output, and 2,277 of 2,283 files. Six logs differ in their timings and host names |

In the hour-long runs a rollback took 0.9 s at the median and 5.8 s at most, from when the node was given up. MITgcm made the rest of its 1,200 steps at home.

### On separate machines

141 [virtual machines](earlier-runs-on-separate-machines.md) ran a release build of `f2849d2` once: 32 nodes at home and 48 in each of two clouds, each with one core. No disk was shared.
Round trips were 30, 60 and 80 ms, with 0.1% loss. Two jobs ran side by side with default settings: MITgcm's coupled case for 480 model hours, on two nodes, and 96 ranks of

    coupled --real-memory --memory 50 --tile-files 100 --shared-file 100 --restart-every 400 --steps 700

Both started at home and moved into the clouds. The seconds are those that `run` printed, from when the node was given up.

| Event | The example | MITgcm |
|---|---|---|
| A cloud node loses power | 1.6 | 1.3 |
| A node is destroyed. For the example, another loses power during the rollback | 6.8 | 0.8 |
| West is cut off and abandoned, so the job goes back to home's copy | 4.1 | It had no rank left there |
| East is cut off and abandoned | 1.6 | 1.8 |

The example ended with the checksum, the 700 steps and all 6,819 files of an undisturbed run. MITgcm printed the same lines, and 1,607 of its 1,613 files were equal. The six logs hold timings and host names.

These nodes' one core also carries their network. On `30b4910`, with replicas, a snapshot of 24 ranks of 500 MB took 30 and 34 s to be safe there, and steps took three to five times as long meanwhile.

## Move speed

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

[Bursts](#the-main-number) has a whole cycle.

### What bounds it

`--explain` splits a move's time, and counts the machine's busy cores. In a large move all but about a second of the stall is the flow of bytes.

- 500 ranks need about 20 of the machine's cores, for 250 agents, six relays and the link's delay line. The machine waited 169, 9 and 57
  core-seconds for its host's processors in the three runs, and the stalls follow that order.
- With UDP blocked, TCP itself is the bound. `bench/cold-tcp` sends 1 GB over 24 bare BBR connections on the same link, and gets 4.9 Gbit/s cold and
  6.1 warm. A move gets 5.0 to 5.8.
- Headers, parity and repairs added 6.8 to 7.8% to 4 GB at 4 Gbit/s (`aca5f32`), where the aim is 6%. Headers take 4.6%, and most of the rest goes in the first seconds, so a short move pays more. Over TCP they add up to 5%.
- A move home takes a round trip or two more than a move out, since the order to stop and the source's vote both cross the link.
- Where the job's directory is [served from home](../docs/how-to/files.md), the program and the rank's files are opened again while its pages
  arrive. That takes several round trips, which a small image does not hide, and file locks add a few more.

### Real programs

Real ranks send less than they hold. Zero pages are dropped, pages that a node's arrivals share cross once, and the rest is
compressed while the link is the slower part. Samples of OASIS, ScaLAPACK and an mpi4py program compressed to 22%, 44% and 30%.

Pages that a rank has left alone since it arrived cross before the stall. These are three moves home each, with `causeway move`, over
100 Mbit/s and 60 ms on a shared machine. The whole move took as long either way.

| Program | Stall after a stay of 3 s, when nothing goes ahead | After 6 s |
|---|---|---|
| `tests/outside/eigenvalue.py`, 6 ranks | 3.8 to 4.6 s | 0.45 to 0.60 s |
| Meep, an electromagnetic stencil code, 4 ranks on a grid of 120 cubed | 23.9 to 24.4 s | 16.9 to 17.1 s |

## Scale on one machine

These are of `bench/scale`, with 2,000 ranks on 500 lab nodes.

| What | Target | Measured | |
|---|---|---|---|
| Start, to the end of the first barrier | 5 s | 0.94 to 1.07 s | met |
| `join` 500 ranks to 1,500, under traffic | 2 s | 0.88 to 1.01 s | met |
| Its stall | 300 ms | 210 to 240 ms | met |
| `leave` 500 | 1 s | 0.71 to 0.94 s | met |
| `join` and `leave` with a relay killed half-way | 1 s more | 1.04 to 1.11 and 0.85 to 1.08 s in all | met |
| `move` 500 ranks of 20 MB: the stall | 12 s | Out 12.6, 11.5, 11.3 s; back 11.1, 11.3, 11.3 s | missed in 1 of 6 |
| Memory of a rank, with 200 and 2,000 ranks | 4 MB | 0.7 and 0.9 MB | met |
| Of an agent | 50 MB | 4.9 and 5.7 MB; at its peak 30, and 74 in that move | missed while ranks move |
| Of a relay | 256 MB | 25 and 26 MB; at its peak 49, and 184 in that move | met |
| Allreduce | 45 ms | 42.7, 45.3, 41.4 ms | missed in one run |
| `MPI_Comm_split` | 100 ms | 56, 58, 55 ms | met |
| `MPI_Comm_dup`, `MPI_Cart_create` | 100 ms | under 0.1 ms: they send nothing | met |
| Messages a second in all, with p99 under 50 ms | 20 million | See below | missed |

These are three runs of commit `84ab7e9`, each with three starts, joins and leaves. [Moves](#move-speed) says what bounds a move.

- The elastic program made 4.4 steps a second, and a join or leave waits for its next barrier. That wait is in the
  total and not in the stall. The longest step around a resize was 317 to 500 ms.
- A whole `move` of 500 ranks took 1.0 to 1.7 s longer than its stall.
- The first two figures for memory are private and shared pages, on one node and one relay, while the elastic program runs. A peak is the largest resident
  size of any daemon, with about 20 MB of program text. The median agent peaked at 36 MB in the move.

### Traffic

The other rows are of earlier code, whose `stopped` left out the messages that could not be posted within 100 ms.

| Row | Target | Measured | |
|---|---|---|---|
| `peers` †: the highest rate of 8 ranks, in runs of 4 s | Twice the better peer's | 60,000 a second, at a p99 of 60 ms across. MPICH held 22,500 and 35,000 in two searches, and Open MPI 20,000 | missed against MPICH's better run |
| `stopped` †: 64 ranks at 3,000 a second | The usual p99 within 2 s | 2 s. Senders stall at 8,192 open sends meanwhile, so goodput is 64% | met, but not 90% |

Rows marked † are single runs on a machine that other work had loaded three to six times over, and all but `peers` used a development build. In an overload the busiest ranks are short of processor time, and hold as many seconds of
messages as their credit allows. `large` has no figure: at half its size, on a machine loaded thirty times over, [the links fell to their floor](../docs/internals/messages.md#between-domains).

### Relays behind a slow port

    bench/scale move --port-mbit 1000

Each relay has one port of 1 Gbit/s for all that it sends. In one run of `862f1c7`, 500 ranks of 20 MB stalled for 34.5 s going out and 31.6 s coming back,
where the ports alone need 27. Relays peaked at 159 MB and agents at 60.

## Messaging

Causeway against MPICH 5 and Open MPI 5 from conda-forge, all on one `--open` lab, so that the peers can
reach every node over the same links.

    bench/messaging [--scenes wide domain node] [--callers c fortran python]

| | |
|---|---|
| Machine | A virtual machine with 32 AMD EPYC cores, which ran nothing else |
| Commit | 84ab7e9, with `--seconds 0.2`, and 1.2 across the wide area |
| Figure | The mean time of a call over a loop, on the slowest rank. Every call's result is checked |
| Runs | The median of three. Times between two ranks vary by a factor of two or more, with whether their cores share a cache |
| Peers | TCP between nodes. *Tuned* means the documented settings in `bench/lib/peers.py`: the fewest rounds between nodes, and pinned ranks on one |
| Ratio | Causeway's time over the best peer's; under 1 is better |

### Across the wide area

24 ranks on 24 nodes in three domains, with a 60 ms round trip. Milliseconds a call. The peers ran tuned, at 0.1% loss,
once, at commit 6ac1f6c.

| Case | No loss | 0.1% | 1% | Target | MPICH | Open MPI | Ratio |
|---|---|---|---|---|---|---|---|
| Allreduce, 8 B | 32.1 | 32.1 | 32.1 | 33 | 62.1 | 46.6 | 0.69 |
| Allreduce, 64 KB | 32.9 | 33.0 | 33.3 | 36 | 182 | 112 | 0.29 |
| Barrier | 32.3 | 32.5 | 32.1 | 33 | 60.7 | 60.9 | 0.54 |
| Allgather, 1 KB | 32.4 | 32.3 | 32.4 | 35 | 98.4 | 123 | 0.33 |
| Alltoall, 256 B | 32.9 | 32.8 | 33.0 | 35 | 97.5 | 59.1 | 0.55 |
| Ring halo, 8 KB | **63.3** | **63.2** | **63.3** | 63 | 67.3 | 41.6 | **1.52** |
| 64 KB halo and 3 allreduces | **161** | **161** | **162** | 160 | 336 | 227 | 0.71 |

A halo takes a round trip because a send to another domain completes only when it is confirmed; the peers
complete it at once. The last case is then five crossings, or 150 ms of pure delay. Both lie within 2% of their targets, on one side or the
other with the machine. On a second one of the same kind, three runs of 3 s at 0.1% loss (862f1c7) met all four:

| | Confirmed | Target | `--sends buffered` | Target |
|---|---|---|---|---|
| Ring halo, 8 KB | 62.0, 62.0, 61.9 | 63 | 31.1, 31.2, 31.3 | 33 |
| 64 KB halo and 3 allreduces | 159, 159, 159 | 160 | 128, 128, 128 | 130 |

What one call costs at 0.1% loss. CPU covers ranks, daemons and the lab's links. Bytes are all that crossed
any link meanwhile, with headers, parity and heartbeats.

| Case | CPU, ms: Causeway | MPICH | Open MPI | Wide area, KB: Causeway | MPICH | Open MPI |
|---|---|---|---|---|---|---|
| Allreduce, 8 B | 50 | 1,569 | 1,201 | 12 | 62 | 16 |
| Allreduce, 64 KB | 116 | 5,032 | 2,958 | 500 | 26,678 | 1,694 |
| Barrier | 56 | 1,522 | 1,584 | 11 | 59 | 20 |
| Allgather, 1 KB | 64 | 2,601 | 3,160 | 79 | 498 | 468 |
| Alltoall, 256 B | 137 | 2,444 | 1,705 | 204 | 187 | 156 |
| Ring halo, 8 KB | 105 | 1,676 | 1,088 | 89 | 72 | 63 |
| 64 KB halo and 3 allreduces | 335 | 8,599 | 5,753 | 499 | 675 | 482 |

### Inside a domain

8 ranks on 8 nodes. Microseconds a call; in each run, a peer's figure is the better of its default and tuned settings.

| Case | Causeway | Its range | MPICH | Open MPI | Ratio |
|---|---|---|---|---|---|
| Allreduce, 8 B | 39.4 | 35.8 to 47.3 | 53.7 | 57.8 | 0.73 |
| Allreduce, 64 KB | 131 | 125 to 136 | 294 | 164 | 0.80 |
| Allgather, 1 KB | 42.3 | 41.5 to 43.6 | 117 | 67.2 | 0.63 |
| Ring halo, 384 B | 24.8 | 22.9 to 25.2 | 62.3 | 31.9 | 0.78 |
| Ring halo, 8 KB | 31.5 | 31.3 to 32.2 | 66.3 | 45.7 | 0.69 |
| The same, as a strided type | 33.1 | 32.7 to 34.6 | 71.4 | 62.2 | 0.53 |
| Ring halo, 64 KB | 135 | 118 to 138 | 110 | 94.0 | **1.44** |
| 1,000 sends of 64 B | 1,259 | 1,066 to 1,283 | 9,647 | 9,969 | 0.13 |
| Round trip, 8 B | 21.5 | 20.4 to 23.0 | 20.5 | 20.7 | **1.05** |
| Round trip, 4 MB | 2,994 | 2,898 to 3,031 | 5,561 | 6,152 | 0.54 |

The 64 KB halo is bound by the cost of each byte: Causeway encrypts and the peers do not, and it sends datagrams where TCP takes a whole
message in one call. Only the peers' tuned settings beat it clearly; with their defaults they take 110 to 207 µs. The 8 B round trip is two system calls
each way for every library, and the three libraries' ranges overlap.

### On one node

8 ranks on 8 cores. Microseconds a call, as above. *Rewritten* means that the sender changes every cache line before each call,
and not one word a page.

| Case | Causeway | Its range | MPICH | Open MPI | Ratio |
|---|---|---|---|---|---|
| Allreduce, 8 B | 1.55 | 1.53 to 2.29 | 1.73 | 2.11 | 0.90 |
| Allreduce, 64 KB | 39.3 | 35.9 to 60.9 | 52.8 | 87.8 | 0.74 |
| Allreduce, 4 MB | 3,426 | 3,159 to 4,286 | 4,037 | 4,297 | 0.85 |
| Barrier | 1.59 | 1.48 to 2.24 | 1.73 | 1.84 | 0.92 |
| Broadcast, 1 MB | 286 | 256 to 361 | 570 | 1,087 | 0.50 |
| Allgather, 1 KB | 4.51 | 4.36 to 6.61 | 10.1 | 14.3 | 0.45 |
| Alltoall, 256 B | 3.33 | 3.24 to 4.87 | 16.1 | 4.26 | 0.78 |
| Ring halo, 8 KB | 7.74 | 7.48 to 7.98 | 17.3 | 13.4 | 0.58 |
| The same, as a strided type | 9.22 | 8.57 to 11.0 | 1,914 | 14.6 | 0.63 |
| Ring halo, 8 B | 1.31 | 1.25 to 1.67 | 3.79 | 1.03 | **1.27** |
| The same, as two `MPI_Sendrecv` | 1.25 | 1.24 to 1.39 | 5.66 | 1.50 | 0.83 |
| 1,000 sends of 64 B | 662 | 612 to 715 | 1,893 | 839 | 0.79 |
| Round trip, 8 B | 0.95 | 0.40 to 0.99 | 3.54 | 0.97 | 0.98 |
| Round trip, 1 KB | 1.78 | 0.48 to 2.02 | 4.56 | 2.00 | 0.89 |
| Round trip, 8 KB | 3.92 | 3.39 to 4.42 | 11.8 | 9.24 | 0.42 |
| Round trip, 128 KB | 23.5 | 22.8 to 28.1 | 41.6 | 32.5 | 0.72 |
| Round trip, 4 MB | 624 | 577 to 751 | 1,179 | 1,480 | 0.53 |
| Round trip, 128 KB, rewritten | 24.4 | 23.1 to 33.5 | 81.5 | 77.9 | 0.31 |
| Ring halo, 128 KB | 78.8 | 72.5 to 79.8 | 71.3 | 71.9 | **1.11** |
| The same, rewritten | 95.5 | 90.5 to 120 | 109 | 108 | 0.88 |

| Miss | What bounds it |
|---|---|
| Halo of 8 B | Posting and ending four requests, in no function above a few percent. The same exchange as two `MPI_Sendrecv` has none, and wins |
| Halo of 128 KB | The peers read the sender's memory, and find unchanged lines in their own cache. Rewritten, it is no miss |

In one of the three runs Causeway was also 11 to 25% behind on the 8 B allreduce, the barrier, the all-to-all and the rewritten halo.

### Against release 0.3.0

The tables above are from 0.3.0's code. These are from commit 5637f7d, in turn with 0.3.0 on a machine of the same kind that ran nothing else: the median and range of three runs of
`bench/programs/messaging.c`, 0.1 s a case on a node and 0.2 s between nodes, in microseconds. MPICH is 4.0.2, with its defaults. Bold medians are over 5% worse than 0.3.0's.
The machine's host was busy during two of the new runs and one of the old, which favours 0.3.0.

| Case | Ranks | Causeway | 0.3.0 | MPICH |
|---|---|---|---|---|
| Allreduce in place, 20 MB | 4 on a node | 10,500 (8,830 to 13,400) | 44,300 (41,900 to 51,200) | 12,300 (12,000 to 12,500) |
| 4,000 outstanding `MPI_Iallreduce` calls | 4 on a node | 13,900 (10,200 to 14,000) | 51,900 (43,200 to 54,200) | |
| 8,000 unexpected messages, last first | 4 on a node | 5,940 (4,650 to 6,630) | 146,000 (121,000 to 147,000) | |
| Four threads' 4,096 messages each way | 2 on a node | 46,200 (43,300 to 52,400) | 57,400 (56,800 to 79,200) | 33,300 (32,500 to 41,700) |
| Four threads' 1,000 round trips each | 2 on a node | 106,000 (100,000 to 120,000) | 260,000 (250,000 to 278,000) | 34,900 (31,600 to 39,000) |
| 1,000 probes that find nothing | 4 on a node | 71.9 (41.5 to 89.1) | 81.3 (65.8 to 137) | 27.4 (26.6 to 53.0) |
| Allreduce, 8 B | 8 on a node | **2.29** (2.26 to 2.30) | 1.99 (1.85 to 2.25) | |
| Allreduce, 64 KB | 8 on a node | **61.3** (50.9 to 70.1) | 55.0 (46.8 to 59.6) | |
| Barrier | 8 on a node | **1.97** (1.88 to 2.29) | 1.64 (1.51 to 2.13) | |
| Broadcast, 1 MB | 8 on a node | **592** (578 to 599) | 526 (426 to 577) | |
| Alltoall, 256 B | 8 on a node | **4.33** (4.25 to 4.52) | 3.79 (3.33 to 5.27) | |
| Ring halo, 8 B | 8 on a node | **1.85** (1.58 to 2.14) | 1.61 (1.16 to 2.04) | |
| The same, as two `MPI_Sendrecv` | 8 on a node | 1.37 (1.24 to 1.59) | 1.43 (1.19 to 1.49) | |
| Ring halo, 8 KB | 8 on a node | 7.50 (6.91 to 7.82) | 7.29 (7.04 to 7.72) | |
| Ring halo, 128 KB | 8 on a node | 231 (223 to 325) | 245 (218 to 254) | |
| 1,000 sends of 64 B | 8 on a node | **730** (697 to 778) | 691 (639 to 777) | |
| Round trip, 8 B | 8 on a node | **0.94** (0.51 to 1.03) | 0.63 (0.60 to 0.82) | |
| Round trip, 8 KB | 8 on a node | **5.05** (4.21 to 5.13) | 3.90 (3.86 to 7.71) | |
| Allreduce, 8 B | 8 nodes | **53.2** (36.5 to 63.7) | 37.0 (36.6 to 51.4) | |
| Allreduce, 64 KB | 8 nodes | **256** (201 to 264) | 208 (181 to 233) | |
| Ring halo, 384 B | 8 nodes | **31.0** (26.1 to 40.4) | 29.5 (22.5 to 39.3) | |
| Ring halo, 8 KB | 8 nodes | **52.2** (38.3 to 59.4) | 45.9 (33.1 to 50.4) | |
| Ring halo, 64 KB | 8 nodes | **194** (190 to 221) | 173 (158 to 199) | |
| 1,000 sends of 64 B | 8 nodes | 1,540 (1,520 to 1,670) | 1,850 (1,680 to 1,860) | |
| Round trip, 8 B | 8 nodes | **19.4** (17.8 to 24.4) | 17.8 (17.7 to 22.1) | |
| Round trip, 4 MB | 8 nodes | **4,590** (3,890 to 5,560) | 3,830 (3,820 to 5,660) | |

In the one pair of runs on a calm host, the small collectives on a node were 15 to 28% behind, and 64 KB between nodes 11 to 23%. The cause on a node is not known. Between nodes, each datagram has a tag of its own,
which takes the cipher from 3% of a 64 KB halo's time to 9%. The round trip on a node takes about 0.5 or 1 µs in either release, with whether the cores share a cache.

### Fortran and Python callers

Microseconds a call at commit 862f1c7: Causeway / MPICH / Open MPI, with default settings. Python is mpi4py on NumPy arrays.

| Case | Fortran, one node | Python, one node | Fortran, one domain | Python, one domain |
|---|---|---|---|---|
| Allreduce, 8 B | **2.04** / 1.92 / 2.09 | 4.35 / 11.1 / 4.56 | 38.9 / 52.9 / 50.8 | 40.0 / 53.1 / 55.0 |
| Ring halo, 8 KB | 7.57 / 17.8 / 15.8 | 13.2 / 27.2 / 20.0 | 32.9 / 70.1 / 44.2 | 37.6 / 75.8 / 52.2 |
| The same, strided | 9.69 / 1,902 / 14.6 | 15.8 / 1,892 / 21.7 | 33.1 / 72.5 / 59.8 | 40.0 / 79.0 / 71.6 |

## Simulated sweeps

These ran from seed 0 at commit `54c5947`, and had no failure.

| Scenario | Seeds | Faults | Resizes done, refused, neither | Messages delivered, returned |
|---|---|---|---|---|
| Small clusters | 200,000 | 2,586,587 | 774,636; 1,546,579; 50,713 | 26,176,734; 565,197 |
| 2,000 ranks in 8 domains | 40 | 706 | 97; 331; 5 | 254,680; 39 |
| 10,000 ranks in 8 domains | 10 | 164 | 12; 72; 0 | 303,023; 0 |

With `--protected`, from seed 0, and with the small clusters at commit `cc479c4`, none failed either:

| Scenario | Seeds | Faults | Safe snapshots | Rollbacks; over spawns; that replaced another | Consoles replaced |
|---|---|---|---|---|---|
| Small clusters | 50,000 | 699,670 | 217,025 | 70,693; 9,486; 11,898 | 5,401 |
| 2,000 ranks in 8 domains | 20 | 132 | 54 | 32; 4; 10 | It has no standby |

## The cost of a resize

Counted by `--measure`, in 8 domains with 3 relays each and 4 ranks to a node, with no faults and with local work
taking no time. Heartbeats and Raft's own messages are left out. Each figure is for the busiest host of its role,
and is the largest of a join, a leave and a move among the job's nodes. Each domain also has 32 idle nodes.

| Ranks in the job | 2,000 | 2,000 | 10,000 | 10,000 |
|---|---|---|---|---|
| Ranks in the change | 8 | 500 | 8 | 500 |
| Wide-area round trips | 3 | 3 | 3 | 3 |
| Wide-area messages of a relay | 8 | 8 | 8 | 8 |
| New connections | 0 | 0 | 0 | 0 |
| Registrar: messages, links | 202, 25 | 202, 25 | 202, 25 | 202, 25 |
| Registrar: kB | 15 | 649 | 15 | 808 |
| Relay: messages, links | 641, 98 | 772, 98 | 3,141, 348 | 3,334, 348 |
| Relay: kB | 40 | 239 | 196 | 338 |
| Agent: messages, links to relays | 36, 3 | 55, 3 | 36, 3 | 55, 3 |
| Agent: kB | 2 | 280 | 2 | 353 |

So a relay's work is its nodes plus eight copies of the change, an agent's at most eleven copies, and the
registrar's one for each relay. A move of 500 touches more nodes in the larger job, and so is a larger change.
[Tests](../crates/tools/sim/tests/cost.rs) hold this, and the round trips and wide-area messages equal for 5 ranks and for 500.
A real leave adds the round trips in which leavers hand over their ledgers.

One cost does follow the size of the job: every node holds the whole rank map, as its ranks do. That is 40 bytes a rank,
copied once for each epoch, and a node that is new to the job must be sent it. A join onto new nodes costs:

| Ranks in the job | 2,000 | 2,000 | 10,000 | 10,000 |
|---|---|---|---|---|
| New nodes | 2 | 125 | 2 | 125 |
| New connections | 0 | 77 | 0 | 69 |
| Relay: kB | 62 | 555 | 307 | 1,698 |
| Agent: kB | 112 | 474 | 556 | 1,295 |

## The size of the model checks

| Resizes | Faults | States | Run by |
|---|---|---|---|
| One move, swap, join or leave | 0 or 1 | 0.2 to 1.4 million | `scripts/test` |
| One snapshot | 0 or 1 | | `scripts/test` |
| One move by a snapshot | 0 or 1 | 2.6 million | `scripts/test` |
| Two moves; a join and then a leave | 0 or 1 | 2.8 and 1.9 million | `cargo test --release -p causeway-membership --lib -- --ignored` |
| A snapshot and then a spawn; a spawn, a snapshot and the world's end. One founder | 0 or 1 | Over 5 and over 13 million | The same |
| One move; one leave | 2 | Over 3.2, and 3.0 million | The same |

## Other people's suites

These are from one run of a release build of `54c5947`.

| Suite | Pass | What does not, and why |
|---|---|---|
| MPICH 4.0.2's core tests, in C and Fortran (`mpich-core.txt`) | 450 of 451 | `cartsuball` expects `MPI_COMM_NULL` from an `MPI_Cart_sub` that keeps no dimension. The standard and MPICH 5 give each rank a grid |
| MPICH's `io` | 29 of 29 | |
| MPICH's `rma` | 178 of 178 | |
| MPICH's `spawn` | 28 of 28 | |
| MPICH's `threads` | 62 of 62 | |
| MPICH's `f08` | 135 of 135 | |
| MPICH's `part` | 11 of 11 | |
| MPICH's `errors` | 71 of 76 | Five expect communicators to run out, which MPI does not require; MPICH marks them `strict=FALSE` |
| MPICH's `mpif.h` tests on conda's MPICH 5 Fortran library | 48 of 48 | |
| mpi4py 4.1.1, 3 ranks | 2,048 of 2,048 | The suite skips 79 more |
| ScaLAPACK, ten programs, 4 ranks | 2,814 of 2,814 | |
| NetPIPE's integrity check | Passes | |
| ESMPy's regridding, 4 ranks | 23 of 23 | |
| netCDF written from 6 ranks, through HDF5 and through PnetCDF | Both pass | |
| OASIS3-MCT, ScaLAPACK and an mpi4py program, moved out and back ten times | The same output | |

## The lab itself

`bench/lab` measures the lab itself. These are two runs of a development build on a 32-core AMD EPYC virtual
machine that other work had loaded three to four times over, the second at `nice -10`. A quiet machine was not measured.

| What | Run 1 | Run 2 |
|---|---|---|
| `up`, 6 nodes | 0.9 s | 1.0 s |
| `up`, 501 nodes | 4.3 s | 5.5 s |
| Round trip of a 60 ms link, median of 100 | 60.6 ms | 60.6 ms |
| The worst of them | 88 ms | 67 ms |
| 16 GB over one TCP connection, on a link of 10 Gbit/s and 60 ms | 5.4 Gbit/s | 6.5 Gbit/s |
| The same at 100 Gbit/s and 2 ms | 3.5 Gbit/s | 6.3 Gbit/s |

Each direction has one thread that reads and three that write, or that many for each 5 Gbit/s if it starts above 10. At 9 Gbit/s of relays' traffic the reader used 60% of a core, and each
writer 40%. A reader that waits for a processor passes packets on in a bunch, which overflows a queue of 2 ms, so such queues need an idle machine. Run `bench/lab` before trusting a figure near 10 Gbit/s. The
line is fast only for senders that batch packets (TCP, or UDP with segmentation offload on Linux 6.2 or later).
Without root, relays' socket buffers are also held to the machine's `net.core.rmem_max`.

In three other runs, on a machine loaded twice over, one connection between ports of 10 Gbit/s carried 8.8 to 9.5 Gbit/s. Twenty disks of 125 MB/s that wrote at once
each reached 117 to 120 MB/s in two runs, and 90 to 98 in one. A registrar's synced append then took 0.4 to 1.6 ms.

## The cost of watching a rank's file calls

| A home rank's call | Unwatched | Watched |
|---|---|---|
| `stat` | 1.1 to 1.3 µs | 1.5 to 1.6 µs |
| `stat` of an absent name | 0.6 to 0.7 µs | 0.8 to 0.9 µs |
| `fstat` | 0.6 µs | 6.3 to 6.6 µs |
| `access` | 0.9 µs | 12 to 15 µs |
| Open and close | 2.5 to 2.9 µs | 23 to 26 µs |
| Write 4 KiB | 5 to 6 µs | 34 to 38 µs |
| Write to a pipe, and read it | 1 µs | 11 to 14 µs |
| Create and close | 30 to 33 µs | 140 to 160 µs |
| A call that names no file | 0.23 µs | 0.27 µs |
| Write 1 MiB | 0.31 ms | 0.33 ms |
| Overwrite 1 MiB, the first time since a snapshot | 0.5 ms | 4 to 6 ms, with the sync of the old bytes |

Waking the keeper takes 12 µs of each. The library spares `stat` and `fstat` that, unless the answer is new since the snapshot, the file has a lease or several links, or the rank has left
temporary files on another node. On MITgcm's coupled case the keeper's watch used 0.14% of an atmosphere rank's processor time, and 0.4 to 0.7% of an ocean rank's.

For 2,000 writers with 12,000 changed files, a mark took under 3 ms and undoing the files 2.1 to 5.2 s, of which renaming 10,000 files by itself takes 1.1 to 1.5 s.
Noting what each call has done adds about half to the figures for a 4 KiB write and a create, as measured in a debug build.
The others come from the examples of `crates/state/undo`, three runs or more each, on ext4 on a 32-core virtual machine at a load of 100 to 200. NFS and Lustre were not measured.
