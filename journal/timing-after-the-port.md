# Timing what came after the port

[The port's timing](timing-the-port.md) left the main number where it was, and blamed the daily output. Since then came [cheaper new files](new-files-from-a-cloud.md), [teams in turn](teams-in-turn.md),
[overlapping drains](overlapping-drains.md) and [a link that bears late packets](late-packets-and-outages.md), all measured on a busy machine or not at all. The question was what they give on a quiet one.

**They were timed together**, with every other change of the 206 commits from `6ecf0dcb` to `7b632c74`. Nothing here says what one gains by itself.

## Method

    scripts/install-dependencies
    cargo build --release --workspace --bins --example load

Two machines of 32 AMD EPYC virtual cores ran nothing else. On the first, `6ecf0dcb` and `7b632c74` ran in turn, the earlier first, three times each and with no warm-up.
They were built with a plain `cargo build --release`. Both used the later scripts and examples, with `CAUSEWAY` naming each one's binary.

    bench/burst --reference --burst-only --scale 0.33
    bench/teams --rounds 1
    bench/traffic steady --seconds 20

The host withheld 6, 10 and 179 processor seconds from the earlier build's rounds of three and a half minutes, and 3, 23 and 57 from the later one's. Each build's third round was its slowest cycle.
A limit of 45 s for `bench/teams` was too short for the earlier build, so it has no figures with LLVM's runtime.

On the second, `58826390`, which is 15 commits later, ran alone. The first three lines ran three times, and the others once.

    bench/spot
    bench/relays calm-3000 late-3000
    bench/traffic steady --seconds 20 --snapshots off
    bench/spot --warned 3 --spared 13 --spares 3 --gap 0.5
    bench/traffic snapshot          # and relay, overload, paths, resize
    bench/attrition notice-30 --seconds 60

The host withheld 7 to 27 s from each round of the first three, 50 s from the first three troubles together, 101 s from the last two, and under a second from the last line. No run was left out.
The sizes were set by the hour that there was. `6ecf0dcb` was not tried on these.

## Results

Every run is on record: [the cycle](timing-snapshot-levels.md#the-cycle-at-7b632c74), [teams](#the-crowded-model), [traffic](../bench/results/scale.md#traffic),
[evictions](../bench/results/recovery.md#evictions) and [late packets](late-packets-and-outages.md#the-figures-of-earlier-builds).

| Median | Against `6ecf0dcb` | The two builds' ranges | The aim |
|---|---|---|---|
| Steps an hour | +20% | Apart | Missed |
| Seconds that a model day's output and coupling cost | -51% | Apart | |
| The stall of `grow` | -8% | Apart, barely | Missed |
| The stall of `shrink` | -5% | Overlap | Missed |
| All of `shrink` | +8% | Touch | |
| A crowded model at home | Twice as fast | Apart | Missed |
| p99 across, by default | A seventeenth | Apart | Missed |
| Processor time a message | -5% | Overlap | Missed |

Of what ran alone, evictions meet their aims at 16 ranks, and so do the time of a resize under load and the traffic's rate on bad paths. Bulk data with late packets at 3 Gbit/s and the return to 100 ms after a trouble miss theirs.

## Wrong guesses, and what is open

- **That half the daily cost would be half its share.** The cost did halve, from 2.6 to 2.8 s a model day to 1.3 to 1.5, worked out from the share and the pace. But more days now fit in the burst, so the share fell only from a third to a fifth.
- **That the port's shorter stalls would stay.** At `220ca439` the medians were 1.80 s out and 1.43 back, and now they are 2.04 and 1.57. The longest step back went from 1.55 to 2.35 s. The machines differed,
  but `6ecf0dcb` had the same medians on both: 2.23 and 1.66 s then, and 2.21 and 1.65 now. So the code has probably become slower. It was not traced.
- **That steady traffic costs the same with snapshots on.** By default each of seven runs at 256 ranks began with a p99 of 2.5 to 4.9 s, which took from four seconds to the whole run to work off. With snapshots off the first second had 0.2 to 1.1 s.
  Both machines show the former, but the two settings never ran in turn. The default's backlog may be a first snapshot; that was not checked.
- **That the troubles would strike a calm job.** Messages take about 26 of the 32 cores, so a backlog shrinks slowly, and four of the five rows began with one. Their times to recover say little about the trouble.
  The snapshot's row is bad even so: delays went on growing for about ten seconds. At 192 ranks the same machine was calm, so fewer ranks, or separate machines, should judge these.
- **That the crowded model would reach the 0.73 of the work set aside.** It has 0.6, and only 0.7 to 0.9 when not crowded, so much of the loss is not in the turns. Runs of a second or two are rough.

Not timed: the full cycle, silent losses, ten notices in a row, anything at 2,000 ranks, and traffic for the full minute in which a rate counts as held.

## The figures that these replaced

### The cycle at 220ca439

`bench/burst --reference --burst-only --scale 0.33`, as [timed for the port](timing-the-port.md).

| | `6ecf0dcb` | `220ca439` |
|---|---|---|
| **Steps an hour** | 15,091, 15,394, 15,394 | **15,455, 15,394, 15,455** |
| Share of the same run's ceiling | 51, 53, 52% | 52, 52, 52% |
| Steps a second at home | 2.60, 2.59, 2.59 | 2.60, 2.63, 2.63 |
| In the burst, where the ceiling is 11 | 5.79, 5.78, 5.98 | 5.73, 5.66, 5.75 |
| At home again | 2.51, 2.50, 2.53 | 2.58, 2.65, 2.57 |
| Started in the clouds and never moved | 6.18, 6.25, 6.38 | 6.31, 6.29, 6.30 |
| The burst's median step, ms | 103, 104, 103 | 104, 103, 105 |
| Daily output and coupling, as a share of the burst | 33, 34, 33% | 33, 34, 32% |
| Forcing | 6.5, 3.4, 3.1% | 6.9, 7.9, 6.4% |
| `grow`, s | 5.58, 5.17, 5.47 | 5.23, 5.12, 5.13 |
| Its stall, and the forecast, s | 2.23, 2.21, 2.50; 1.50, 1.49, 1.48 | 1.75, 1.86, 1.80; 1.56, 1.57, 1.57 |
| That stall over the link's time | 6.4, 6.3, 7.2 | 5.0, 5.3, 5.2 |
| Longest step on the way out, s | 2.21, 2.21, 2.45 | 1.89, 1.86, 1.84 |
| MB across | 332, 343, 349 | 334, 330, 330 |
| `shrink`, s | 5.57, 4.42, 4.59 | 5.01, 4.99, 4.83 |
| Its stall, and the forecast, s | 2.16, 1.57, 1.66; 0.98, 0.92, 0.71 | 1.43, 1.48, 1.32; 1.75, 1.86, 1.80 |
| That stall over the link's time | 6.2, 4.5, 4.8 | 4.1, 4.2, 3.8 |
| Longest step on the way back, s | 3.47, 1.93, 4.09 | 1.55, 1.62, 1.36 |
| MB across | 419, 443, 455 | 309, 322, 326 |

### Traffic at 220ca439

The example has changed since.

    bench/traffic steady --seconds 10 --snapshots off

256 ranks on 128 nodes each send 10,000 messages a second, with snapshots off. Release builds of the two commits ran in turn on a quiet machine of 32 virtual cores.
Every run delivered and checked all its messages, 2.56 million for each second of sending.

| | Target | `6ecf0dcb` | `220ca439` | |
|---|---|---|---|---|
| The rate was held | | Yes, no, yes | Yes, yes, yes | met for 10 s |
| p99 across, ms | 60 | 205, 5,898, 168 | 60.4, 94, 258 | missed |
| p50 across | | 60, 102, 57 | 50, 50, 51 | |
| The worst across | | 557, 8,651, 541 | 123, 385, 1,442 | |
| p99 within a domain | | 164, 6,816, 123 | 39, 66, 233 | |
| Processor time a message, µs | 3 | 11.2, 10.4, 10.7 | 9.8, 10.0, 10.0 | missed |

Single runs of an earlier development build, on a machine loaded three to six times over. `overload` left out the messages that could not be posted within 100 ms.

| Row | Target | Measured | |
|---|---|---|---|
| `overload`: 64 ranks, 20,000 a second for 8 s | The usual p99 within 2 s | Goodput is 165% of that at 10,000. The p99 reaches 5 s, and was not back after 8 | missed |
| `resize`: 16 of 64 ranks at 500 a second, a relay killed | 3 s and 2 s; no message 1 s late | 0.54 and 0.75 s; 0.56 s at worst, and the ledger is exact | not run at 2,000 ranks |

### Late packets, and one eviction

With a development build on a machine loaded twice over, `late-3000` carried 1.3 to 1.4 Gbit/s against a calm 2.0, and the receiving thread was the limit.
[Overlapping drains](overlapping-drains.md#on-a-lab) has the earlier runs of `bench/spot`.

In the run of `bench/attrition notice-30 --seconds 60`, 16 ranks of 200 MB kept 97.7% of 9.62 steps a second, and the two moves stalled the job for 1.6 s in all. Two notices were too few to judge the aim.

## The crowded model

Release builds of the two commits ran in turn, three times each, on two cores of a quiet machine of 32 AMD EPYC virtual cores. The daemons share those two.

| Ranks, and threads a rank | `6ecf0dcb`, GNU's runtime | `7b632c74`, GNU's | `7b632c74`, LLVM's |
|---|---|---|---|
| **2 of 4** | 0.30, 0.31, 0.30 | **0.65, 0.61, 0.60** | 0.61, 0.54, 0.61 |
| The same with `OMP_WAIT_POLICY=passive` | 0.29, 0.32, 0.24 | 0.31, 0.29, 0.32 | 0.25, 0.23, 0.26 |
| 1 of 8 | 0.14, 0.14, 0.14 | 0.55, 0.36, 0.50 | 0.45, 0.44, 0.30 |
| The same with `passive` | 0.14, 0.15, 0.13 | 0.14, 0.14, 0.11 | 0.09, 0.10, 0.10 |
| 2 of 1, so not crowded | 0.77, 0.86, 0.70 | 0.87, 0.70, 0.84 | 0.73, 0.73, 0.75 |

The aim of 0.9 is missed, even with one thread a core. `6ecf0dcb` was stopped after 45 s each time, before its round with LLVM's runtime had ended.
