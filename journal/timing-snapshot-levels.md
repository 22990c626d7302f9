# Timing snapshot levels

[Levels](snapshot-levels.md), ranks that run ahead of a snapshot, [a period that learns sooner](the-period.md) and cheaper file calls had figures only from the simulator or a busy machine. The question was what they give on a quiet one.

**They were timed together**, with every other change of the 45 commits from `c39f8553` to `85c04266`. Nothing here says what one gains by itself.

## Method

One machine of 32 AMD EPYC virtual cores ran nothing else. Plain release builds ran in turn, the earlier first, three times each and with no warm-up. Both used the later scripts, with `CAUSEWAY` naming each one's binary.
The host withheld at most 2.5 processor seconds from a round of four minutes. No run was left out.

    bench/attrition loss-15 --seconds 150 --idle 2 --port-mbit 10000 --disk-mb-per-s 125
    bench/burst --reference --burst-only --scale 0.33

The first takes about eight minutes, and there were four for both. So a throwaway script called its row, with two differences.

- One undisturbed burst of the later build, with snapshots off, served all six. It made 9.64 steps a second over 120 s, and 9.40 to 9.85 in each 20 s. Its median step was 102 ms, and the six runs' were 102 to 104.
- Each job was cancelled after its 150 s, at step 578 to 783. Just before that, 160 files equalled the undisturbed run's, and the three that grow were prefixes of theirs. One of those has the ocean's checksum for each step.
  The final checksum and the printed lines were not compared.

All runs had seed 0, so the losses came at the same times. The period is from `status`, each 15 s. Only the first cycle ran in full; the others used `--against`, which compares each step's checksum and no other file.

## Results

Every run is on record: [losses](../bench/results/recovery.md#a-burst-among-dying-nodes) and [the cycle](#the-cycle-at-a-third-of-the-size).

| Median, with a loss each 15 s | `c39f8553` | `85c04266` | The simulator |
|---|---|---|---|
| Kept, where the aim is 60% | 41% | 50% | 67 to 69% |
| Undone | 24% | 20% | 10% |
| Recoveries | 17% | 15% | 11 to 12% |
| Slow steps after those | 8% | 2% | |
| The rest, put down to snapshots | 10% | 14% | 10 to 11% |
| The period before the first loss, s | 104 | 42 | |

The two builds' ranges are apart in each row. So are those of the calm cycle, which makes 4% more steps.

## Wrong guesses, and what is open

- **That the simulator's reasoned times would hold.** A loss undoes 2.6 to 3.0 s of work, twice what it does there. That is about a whole period, where a snapshot that was usable at once would give half.
  The simulator's two hours also hide the first loss: without it the lab kept 49 to 56%. The time that a snapshot takes to reach memory was not recorded, and is the next thing to measure.
- **That a snapshot would now cost less.** The rest comes to 0.62 to 0.67 s for each, against 0.46 to 0.54 before, and the period stayed near 3 s. The split is rough, since a snapshot just after a recovery counts among the slow steps.
  The two rows together fell only from 26, 26 and 29 s to 23, 23 and 26. `report` gave 0.65 to 0.78 s of standstill a snapshot.
- **`shrink` takes longer again**: 6.5 to 7.3 s against 5.3 to 5.9, with no longer a stall. It was not traced.
- `report` put the lost time at 85, 82 and 86 s, and the program's steps at 76, 72 and 78. The former's span is a few seconds longer.

Not timed: losses each 30 and 60 s, ranks of 2 GB, notices, and the full cycle.

## The figures that these replaced

### Losses

This is one run of a release build of `9ae3b5db` with `--seconds 60`, on an idle machine of 32 AMD EPYC virtual cores. The undisturbed burst made 8.33 steps a second.

| Row | Aim | Share | |
|---|---|---|---|
| A silent loss every 60 s, so only one | 85% | 52% | missed |
| One every 15 s | 55% | 18% | missed |
| One node at a third of its speed | 90% within a minute | It was left after 29 s. The last 20 s ran at 118%, so the undisturbed pace is not even, and short runs are rough | |

That build did not yet give a silent node up sooner for a spare. Each loss cost one rollback and no move, and each row ended with the same 625 lines and 163 files.

Two runs of `726f77ad` with `--seconds 20` gave six values for `snapshot`. One cost 1.2 to 2.4 s of work, where the aim is 0.25 s for larger ranks; 0.4 to 0.5 s of that was its pause.
`calm` gave 112 and 113%, so its baseline is at fault. The other rows have not been measured at this size.

### The cycle at 7b632c74

[The method](timing-after-the-port.md) was the same, but every run was a full one. All six runs gave an undisturbed run's bits and files. The link alone needs 0.35 s for each stall, and the aim is 1.2 times that and half a second.

| | `6ecf0dcb` | `7b632c74` |
|---|---|---|
| **Steps an hour** | 15,394, 15,394, 15,091 | **18,424, 18,424, 17,455** |
| Share of the same run's ceiling | 52, 52, 51% | 62, 62, 59% |
| Over stock MPICH that stays at home | 1.45, 1.46, 1.45 | 1.74, 1.75, 1.68 |
| Steps a second at home | 2.62, 2.60, 2.55 | 2.62, 2.56, 2.54 |
| In the burst, where the ceiling is 11 | 5.99, 5.93, 5.74 | 7.39, 7.33, 6.92 |
| At home again | 2.53, 2.51, 2.43 | 2.60, 2.56, 2.48 |
| Started in the clouds and never moved | 6.32, 6.31, 6.26 | 7.65, 7.53, 7.17 |
| The burst's median step, ms | 102, 103, 105 | 99, 100, 104 |
| Daily output and coupling, as a share of the burst | 32, 34, 34% | 21, 20, 21% |
| Forcing | 6.0, 3.2, 3.4% | 6.5, 4.4, 6.1% |
| `grow`, s | 5.54, 5.15, 5.42 | 5.25, 5.40, 5.86 |
| Its stall, and the forecast, s | 2.15, 2.21, 2.32; 1.49, 1.49, 1.48 | 1.99, 2.14, 2.04; 1.56, 1.57, 1.57 |
| That stall over the link's time | 6.2, 6.3, 6.7 | 5.7, 6.1, 5.9 |
| Longest step on the way out, s | 2.31, 2.21, 2.29 | 2.24, 2.42, 2.27 |
| MB across | 340, 335, 355 | 327, 325, 325 |
| `shrink`, s | 5.34, 5.31, 4.84 | 5.34, 5.71, 6.21 |
| Its stall, and the forecast, s | 1.79, 1.57, 1.65; 0.84, 0.71, 0.78 | 1.57, 1.56, 1.72; 1.99, 2.14, 2.04 |
| That stall over the link's time | 5.1, 4.5, 4.7 | 4.5, 4.5, 4.9 |
| Longest step on the way back, s | 3.99, 3.53, 2.05 | 2.97, 2.35, 1.92 |
| MB across | 471, 443, 450 | 312, 306, 291 |

## The cycle at a third of the size

    bench/burst --reference --burst-only --scale 0.33

The cycle had 66 MB a rank, and a burst of 40 s in 59. Release builds of the two commits ran in turn on a quiet machine of 32 AMD EPYC virtual cores, with default settings.
The first run gave an undisturbed run's bits and files. The other five took the ceiling and that run's checksum for each step from it, with `--against`, and matched them.
The link alone needs 0.35 s for each stall, and the aim is 1.2 times that and half a second.

| | `c39f8553` | `85c04266` |
|---|---|---|
| **Steps an hour** | 18,364, 18,121, 18,364 | **18,667, 19,091, 19,091** |
| Share of the ceiling, 29,723 | 62, 61, 62% | 63, 64, 64% |
| Steps a second at home | 2.61, 2.61, 2.62 | 2.64, 2.63, 2.62 |
| In the burst, where the ceiling is 11 | 7.15, 7.03, 7.23 | 7.51, 7.41, 7.50 |
| At home again | 2.60, 2.57, 2.56 | 2.59, 2.59, 2.55 |
| The burst's median step, ms | 98, 99, 99 | 99, 99, 100 |
| Daily output and coupling, as a share of the burst | 21, 21, 21% | 17, 19, 19% |
| Forcing | 8.1, 9.1, 7.9% | 8.6, 6.3, 6.0% |
| `grow`, s | 5.20, 5.24, 5.25 | 5.23, 5.09, 5.20 |
| Its stall, which was forecast as 1.57, s | 1.90, 1.83, 1.73 | 1.70, 1.74, 1.84 |
| Longest step on the way out, s | 2.11, 1.94, 1.88 | 1.85, 1.70, 1.67 |
| MB across | 330, 337, 324 | 326, 329, 325 |
| `shrink`, s | 5.27, 5.45, 5.92 | 7.10, 6.48, 7.25 |
| Its stall, and the forecast, s | 1.51, 1.38, 2.05; 1.90, 1.83, 1.73 | 1.87, 1.49, 1.22; 1.70, 1.74, 1.84 |
| Longest step on the way back, s | 1.62, 1.51, 2.73 | 1.71, 1.63, 1.63 |
| MB across | 312, 608, 313 | 303, 336, 322 |

The aims for the stalls and for the share of the ceiling are missed. The cycle makes 4% more steps, by all changes between the two commits together, and `shrink` takes 30% longer. Daily output and coupling still cost the most.
