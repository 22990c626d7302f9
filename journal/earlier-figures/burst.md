# A burst, and placement

![Steps a second through a burst](burst.svg)

Figures are three runs on an otherwise idle machine of 32 AMD EPYC virtual cores, unless marked. The lab has
4 nodes at home and 8 in each of two clouds, each pinned to one core. Links have a 60 ms round trip, 0.1% loss and
10 Gbit/s. Every program has 16 ranks, each with 20 MB of incompressible state and about 0.1 s of compute a step.

## The main number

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

### Ranks of 1 GB

    bench/burst --stalls-only --home-nodes 1 --memory 1000

Four ranks, which share one core at home. The whole lab had 10 of the machine's cores while another benchmark used the rest, so
the two rows compare with each other and not with the [speed of a move](moves.md). The commit is `d2bc498`.

| Longest step | On the way out | On the way back |
|---|---|---|
| Moved | 9.1, 8.4, 7.7 s | 10.0, 8.6, 8.6 s |
| Restarted from files | 17.7, 13.3, 12.8 s | 14.5, 14.3, 13.7 s |

## The reference cycle

    bench/burst --reference

The same comparison with the habits of real models: two OpenMP threads a rank, a coupler rank with blocking sends, 150 small files and a shared record of 10 MB every
48 steps, restart dumps, forcing, and 200 MB a rank that compresses to a third. Nodes have two cores, links carry 4 Gbit/s, and the burst lasts for 120 s of 180.
Every file must equal an undisturbed run's. `--scale` shrinks the memory and the times together.

The ceiling is worked out from one rank's step on a core of its own, timed at the start. Fifteen ranks share four cores at home, the ocean has a core for each rank in the burst,
and each stall is the coded memory over the two links, 1.1 s.

    CAUSEWAY=BINARY bench/burst --reference --burst-only

Release 0.3.0 (`24a86b7`) and `083da49` in turn, both under the later one's script. Settings are the defaults, so the later one takes snapshots. All six runs gave an undisturbed run's bits
and files. Never bursting and stop-and-restart were not timed on this cycle.

| | 0.3.0 | `083da49` | Ceiling, timed in `083da49`'s runs |
|---|---|---|---|
| **Steps an hour** | 7,140, 7,140, 7,060 | **19,320, 19,480, 20,120** | 28,242, 29,100, 29,223 |
| Share of the same run's ceiling | 25, 26, 27% | 68, 67, 69% | |
| Steps a second at home | 0.92, 0.89, 0.90 | 2.55, 2.55, 2.55 | 2.80, 2.88, 2.89 |
| In the burst | 2.73, 2.69, 2.64 | 7.53, 7.62, 7.88 | 10.49, 10.80, 10.85 |
| At home again | 0.91, 0.94, 0.93 | 2.34, 2.32, 2.41 | |
| Started in the clouds and never moved | 2.73, 2.76, 2.69 | 7.31, 7.28, 7.53 | |

The medians differ 2.7 times. The aim of 90% of the ceiling is missed. In 0.3.0's runs the ceiling came to 28,294, 27,211 and 26,438.

| Resizes | 0.3.0 | `083da49` |
|---|---|---|
| `grow`, s | 9.28, 9.18, 9.18 | 9.07, 10.12, 9.80 |
| Its stall, and the forecast, s | 2.93, 2.98, 2.82; 13.02 each time | 3.70, 4.61, 4.18; 4.06, 4.12, 4.05 |
| Longest step on the way out, s | 4.01, 4.10, 3.68 | 4.36, 5.21, 4.83 |
| MB across | 1,539, 1,567, 1,531 | 1,030, 999, 1,012 |
| `shrink`, s | 4.69, 4.53, 3.94 | 12.08, 12.92, 11.92 |
| Its stall, and the forecast, s | 3.73, 3.38, 2.91; 4.00, 4.01, 3.95 | 3.55, 2.91, 3.97; 2.14, 1.83, 1.82 |
| Longest step on the way back, s | 6.28, 3.67, 3.53 | 3.58, 5.86, 6.59 |
| MB across | 1,822, 1,782, 1,774 | 1,169, 1,130, 1,145 |

A third fewer bytes cross than in 0.3.0, but `grow` stalls for longer, and stalls are 2.7 to 4.3 times the ceiling's. `shrink` takes 2.7 times as long: it ends only with a safe snapshot.

A habit's cost is what the three steps after it take beyond the median step, as a share of the phase. At home every share is under 1%.

| In the burst | 0.3.0 | `083da49` |
|---|---|---|
| The median step, ms | 293, 294, 296 | 117, 117, 114 |
| Daily output and coupling, which are not timed apart | 22.4, 22.7, 23.0% | 7.1, 8.0, 7.7% |
| Forcing | 2.6, 2.2, 2.2% | 0.6, 0.7, 0.4% |
| Restart dumps | The run ends before the first | 3.4, 1.6, 1.8% |
| All other steps | -5.0, -3.9, -3.5% | 0.4, 0.7, 0.4% |
| The median step at home, ms | 1,086, 1,102, 1,114 | 387, 389, 389 |

The habits take 10 to 12% of the burst. More is lost in the ordinary step, which takes 114 to 117 ms where the ceiling's takes 92 to 95; that gap has not been traced.

## The cycle against 0.5.0

    bench/burst --reference --burst-only --scale 0.2

The two in turn, on 32 otherwise idle cores. Each build runs its own lab, and only the later one's hosts differ as machines do.

| | 0.5.0 (`c8f2eab9`) | `726f77ad` |
|---|---|---|
| Steps an hour | 18,700, 17,600, 18,200 | 17,500, 18,700, 18,100 |
| Share of the ceiling | 59 to 64% | 59 to 63% |
| The stall of `grow`, s | 1.04, 1.22, 1.14 | 1.82, 1.53, 1.59 |

## What correctness cost since 0.4.0

    bench/burst --reference --burst-only --scale 0.33
    bench/traffic steady --seconds 10

Release 0.4.0 (`4d4e689`) and the later code in turn, three runs each, on 32 cores. The later code is `4c9c97b` for the cycle, and `3256a69` for the traffic.

| | 0.4.0 | Later |
|---|---|---|
| The reference cycle, steps an hour | 17,273, 14,061, 14,424 | 14,848, 14,606, 16,606 |
| Share of its ceiling | 50 to 60% | 50 to 57% |
| Steps a second in the burst, where home makes 2.4 to 2.7 | 5.7 to 6.9 | 5.8 to 7.0 |
| Daily output and coupling, as a share of the burst | 12 to 13% | 14 to 15% |
| Traffic of 256 ranks, processor µs a message | 9.66, 9.93, 10.65 | 9.17, 9.44, 10.05 |
| Its p99 across, s | 11.3, 9.7, 8.1 | 15.5, 13.1, 9.2 |

The cycle ran on a virtual machine whose host was busy, so a small difference would not show. On a quiet one 0.4.0 made 20,400 steps an hour. Neither build held the traffic's 10,000 a second, so its delays are those of an overload.

## Real models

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

All four aims are missed, and [the journal](../real-models.md#what-is-still-lost) has the known causes. Over two clouds, tuned MPICH 5 made 0.2 steps a second in its one run, and untuned Open MPI was not timed.
Stock MPICH had one thread for each core, and CloverLeaf's burst was timed over 3 s.

### MITgcm

On a development build of `09dd733`, the coupled case also ran for 1,200 model hours while a relay and then a node were killed. The rollback took 0.9 s. Of its 2,201 files, 2,194 equal
stock MPICH's. The others are logs with timings, host names and the values of handles.

## Automatic placement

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

## MPICH and Open MPI

    bench/placement --peers target/peers

The peers cannot cross the firewalls or move, so they start on an open lab with the same links: on the first 16
nodes in order, and placed as `grow` would. Each cell is the median of three runs' steps a second, in order / placed. The tuned settings are in
`bench/peers.py`.

| Program | MPICH 5 | Tuned | Open MPI 5 | Tuned |
|---|---|---|---|---|
| Coupled model | 0.35 / 7.6 | 0.36 / 7.9 | 0.40 / 9.0 | 0.46 / 9.7 |
| Ensemble | 0.93 / 8.0 | 1.23 / 7.5 | 0.93 / 8.3 | 0.92 / 7.4 |
| Pipeline | 7.4 / 7.4 | 7.6 / 8.6 | 8.5 / 8.6 | 8.6 / 8.5 |

The best single runs were 0.48 / 10.3, 1.25 / 8.3 and 8.7 / 9.3. Against the best peer started in order, `grow` is 22 times as
fast on the coupled model and 6.7 times on the ensemble. That is placement, and not transport: given the same placement, Open MPI is within 6%.

On the pipeline the target of twice the peers' speed is missed: Open MPI is 4% faster. Rank order already keeps each stage
in one domain, so compute bounds every library. Four times home's speed, 8.7 steps a second, is all that the cores allow.

## What placement costs

Taken on a shared, busy machine.

| | Figure | Command |
|---|---|---|
| Counting, for a message sent, collected and received | 14 ns; 152 ns for 30 s after a planner asks | `cargo bench -p causeway-placement` |
| Playing and planning 10,000 ranks on 3,512 nodes | 0.09 s | `cargo test -p causeway-placement ten_thousand -- --nocapture` |

For a real ocean model's 4,900 messages in a step of 0.13 s, counting comes to 0.05% of the step, or 0.6% while
watched. That is arithmetic, not a measurement. A program that does nothing but send small messages pays more.

## Against the baseline

    bench/burst --burst-only --home-seconds 5 --burst-seconds 20

The baseline, `a06cbdf`, is the first commit on which the main job ran. It and `862f1c7` were timed in turn, on a cycle of half the length.

| | Baseline | `862f1c7` |
|---|---|---|
| Steps an hour | 18,480, 18,120, 18,720 | 25,560, 25,680, 25,920 |
| Steps a second in the burst | 7.92, 7.97, 8.13 | 10.14, 10.23, 10.30 |
| Longest step on the way out, s | 2.09, 2.03, 2.15 | 0.73, 0.76, 0.77 |
| On the way back, s | 2.31, 3.36, 2.34 | 0.79, 0.58, 0.61 |
