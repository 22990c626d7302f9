# The final figures

[The manual](../docs/performance/README.md) has the commands and the machine. This page has what it leaves out. Each group of runs had a fresh virtual machine.

## The main number

The manual had quoted dozens of commits, whose pages are now in [earlier-figures](earlier-figures). We meant to measure one. There was time for that only with single runs, and for the rows that were still changing.

Eighteen cycles with an undisturbed run each would have taken twice as long. So the first compared all 1,053 files, and the others take its ceiling and compare each step's checksum, as far as its history goes (`--against`).
Today's script and model run the old binaries unchanged.

| At a third of the scale | `718f47c7` | `c8f2eab9` | `a06cbdf` |
|---|---|---|---|
| Steps a second at home | 2.57, 2.58, 2.60 | 2.64, 2.59, 2.65 | 0.93, 0.92, 0.92 |
| In the calm burst | 8.63, 8.30, 8.67 | 7.88, 7.73, 7.80 | 2.62, 2.58, 2.61 |
| Its median step, ms | 98, 103, 98 | 105, 106, 105 | 308 |
| The stall of `grow`, s | 1.91, 2.02, 1.68 | 1.41, 1.56, 1.34 | 1.94, 2.37, 1.86 |
| Of `shrink` | 1.26, 1.37, 1.25 | 1.39, 1.34, 1.27 | 2.03, 2.24, 2.17 |
| After the loss, no new step for | The 30 s that were left | 39, 37, 39 s | The job is lost |

The calm gain over 0.5.0 is 9%, all of it in the burst. `grow` stalls for longer than it did. With one loss in so short a burst, every version is slower than staying at home.
The newer code's lead there comes from before the loss, so it shows nothing about recovery.

At full scale, on `15bea533`, the rollbacks took 1.3 and 1.1 s, but the job made no new step for 44 and 19 s. Our reading, which was not traced: the first loss went back to the move's snapshot,
and with no spare the work was done again at half speed. Both replacements were taken, with stalls under 1 s; the second seems to have been taken some 13 s after it booted. The cycle was not run with a spare.
The calm run's `shrink` sent 1,850 MB and the other's 824; `grow` sent 956 and 963.

## Runs that failed or were cut short, at `18732a07`

| Run | What happened |
|---|---|
| `bench/growth 1000` | After a loss (19.8 s to the next new step), a `shrink` and the stop file, the program ended well, but `run` exited with 1 and a message that names `--feed`. Only its tail was kept. 64 ranks on an earlier build did not show it |
| `bench/growth 4000` | Joins of 1,000 took 5.4 and 4.5 s, leaves 3.3 and 2.9, a file each 2.7 and the plan 3.2. `grow` had not ended when the run's 130 s were over. At 1,000 ranks it took 6 s. A hang was not ruled out |
| `bench/scale start join communicators` | Stopped at its 80 s, before the last part. The joins sent 16, 27 and 95 MB across. A fourth, with a relay killed, took 2.7 s |

## Runs on the way

| Commit | Run | Result |
|---|---|---|
| `18732a07` | `bench/attrition loss-15 --seconds 45` | 48.5%, and 64.2% from the second loss to the last. On `15bea533` that second share was 52.4% |
| `7a5c98fb`, without link-time optimisation | `bench/traffic buffered --seconds 15 -- --shed-ms 500`, with `--busiest` 8, 4 and 2 | 4.0, 6.0 and 7.0 million a second, at a p99 of 1.18, 1.11 and 0.88 s |
| The same | The reference cycle with 6 s at home and a burst of 55 | 62% of its ceiling, with stalls of 7.2 and 4.6 s; [its phases](the-reference-cycle.md) |
| The same | `bench/stalls`, and [`bench/relays`](fat-links.md) | Stalls of 4.8 and 2.9 s |

## Calls, at `00990746`

The machine's cores waited 49 to 57 s for its host in each run of the wide scene and `bench/files`, and under 1 s in the others. Runs between nodes were slower for all libraries than on earlier machines.

| Scene | Case | Causeway, µs (wide: ms) | Over the best peer |
|---|---|---|---|
| Wide | Allreduce, 8 B | 32.4, 32.3, 33.1 | 0.68, 0.67, 0.56 |
| | 64 KB | 33.6, 33.6, 33.5 | 0.29, 0.29, 0.25 |
| | Halo, 8 KB | 62.0, 61.9, 61.8 | 1.56, 1.54, 1.10 |
| Domain | Allreduce, 8 B | 61.9, 61.8, 63.2 | 0.78, 1.02, 0.96 |
| | 64 KB | 275, 261, 269 | 0.85, 0.85, 0.95 |
| | Halo, 8 KB | 56.2, 60.3, 57.1 | 0.82, 0.94, 0.91 |
| | 64 KB | 231, 218, 222 | 1.50, 1.42, 1.37 |
| | 256 KB (`--cases halo:262144`) | 801, 826, 735 | 1.77, 1.80, 1.75 |
| | 1,000 sends | 1,823, 1,636, 1,657 | 0.16, 0.16, 0.15 |
| | Round trip, 8 B | 37.7, 29.2, 20.0 | 1.19, 1.34, 0.78 |
| | 4 MB | 6,443, 6,821, 4,632 | 0.97, 1.43, 0.91 |
| Node | Allreduce, 8 B | 3.26, 2.81, 2.65 | 1.42, 1.46, 1.47 |
| | 64 KB | 62.7, 58.8, 66.9 | 0.55, 0.53, 0.61 |
| | Broadcast, 1 MB | 385, 388, 370 | 0.62, 0.84, 0.71 |
| | Halo, 8 B | 2.57, 2.27, 2.41 | 1.84, 1.85, 2.22 |
| | 8 KB | 7.81, 7.32, 7.81 | 0.38, 0.43, 0.44 |
| | 128 KB | 102, 106, 103 | 0.67, 0.68, 0.90 |
| | Round trip, 8 B | 0.69, 0.89, 1.00 | 1.14, 2.18, 0.97 |
| | 4 MB | 1,100, 923, 855 | 0.85, 0.74, 0.66 |
| | 1,000 probes | 171, 146, 146 | 0.99, 0.86, 0.86 |

On a node, 0.3.0's allreduce and halo of 8 B had ratios of 0.90 and 1.27. It was not run beside these.
