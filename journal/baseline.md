# The main number, and its baseline

## What is measured

The number is model steps an hour over a whole burst cycle. A cycle could be a fixed number of steps or a
fixed length of time. `bench/burst` fixes the time, because clouds are rented by the hour and taken back by the
clock, and because the run that never bursts can then be cut short: nothing in it changes.

The cycle is 10 s at home, 40 s with the clouds on offer, and 10 s at home. That is far shorter than a real
burst, so every second of planning and stall weighs heavily. It was chosen so that a benchmark takes minutes.
With four times the cores for two thirds of the time, no strategy can pass 3.0 times never bursting.

Stop-and-restart is given every advantage: the model can stop after any step, no batch queue is waited in, the
placement is the best by hand, and its restart files travel by Causeway's own file service.

## The baseline

Commit `a06cbdf` is the baseline: the first on which the main job ran from start to finish. One run of
`bench/burst` on an otherwise idle machine of 32 AMD EPYC virtual cores.

| | Steps an hour | |
|---|---|---|
| Never bursting | 9,185 | 2.53 steps a second |
| Stop and restart | 16,260 | |
| Burst | **19,860** | 2.16 times never, 1.22 times restart; 7.58 steps a second in the burst |

`grow` took 3.44 s and `shrink` 2.02 s. Each moved 328 MB, and the longest steps were 1.58 s and 1.64 s.

## A run that misled

The first run was on a machine with a load average near 140. It gave 7,260 steps an hour, *0.86* times never
bursting, with correct bits. A burst needs sixteen free cores where home needs four, and its slowest core sets
the pace. Only figures from an idle machine are published.

## A comparison that flattered

At `d4ad15a` the burst made 26,100 steps an hour, and 1.28 times stop-and-restart. The steps of each second showed
why: the restarted job ran at 7.8 steps a second in the clouds, on the placement where the moved one ran at 10.2. The
benchmark ended it with a stop file, and its rank 0, now remote, asked home for that file twice a second. The stop
file now lies outside the served folder. The baseline's 1.22 has the same flaw, and should not be quoted.

Measured again at `e8e4367`, the burst made 26,220 steps an hour and stop-and-restart 25,800: **1.02 times**, where
the guess had been that a live move would win clearly. Its stalls are a third as long, but `grow` first watches the job
for over a second and a half, at home speed. Stamping events all the time would let it plan at once, at ten times the
cost for each message; for a burst of hours that is a poor trade, so it was not built. Against never bursting the
ratio was 2.82.

The same effect is real for any program that polls a file from afar, and the planner does not forecast it.

## Where the gain since the baseline came from

The burst phase went from 7.58 to 10.17 steps a second, and the longest steps at the two moves from 1.6 s to 0.9
and 0.7 s. At the baseline about 33 ms of each step was not compute. A pipeline ran almost as slowly with the links'
delay taken away, which pointed at exchanges inside a domain, each through two agents that shared the ranks' cores.
Direct paths between ranks, and QUIC between relays, both came in between; they were not measured apart here.

## The reference cycle at a fifth of its size

    bench/burst --reference --scale 0.2 --burst-only

Release 0.3.0 and `50771b4` in turn, at a fifth of the size, with default settings, so the later one takes snapshots.

| | 0.3.0 | `50771b4` | Ceiling |
|---|---|---|---|
| Steps an hour | 6,600, 6,600, 6,500 | 16,500, 17,700, 18,100 | 29,700 |
| Steps a second at home | 0.93, 0.91, 0.91 | 2.57, 2.58, 2.59 | 2.94 |
| Steps a second in the burst | 2.72, 2.72, 2.70 | 6.96, 7.10, 7.21 | 11.0 |
| `grow` and its stall, s | 5.4, 5.4, 5.7; 0.75, 0.59, 0.61 | 5.5, 3.6, 3.6; 1.00, 1.08, 1.18 | 0.21 |
| `shrink` and its stall, s | 1.4, 1.3, 1.3; 0.96, 0.87, 0.90 | 6.2, 5.3, 3.7; 1.96, 1.17, 1.11 | 0.21 |

That is 2.7 times as many steps, and 60% of the ceiling where the aim is 90%. Resizes stalled for longer than in 0.3.0. In the burst, ranks still waited for home to open the forcing file
and for the coupler's sends to be confirmed; the shares of those were not separated.

[The full size](figures-of-earlier-releases.md#the-reference-cycle), timed at `083da49`, gave the same ratio and a larger share of the ceiling. Size and commit both changed, so the
two do not show what either gains. It also timed the habits, and forcing, which we had named as a cause, cost under 1% of the burst there.

## Against the baseline

    bench/burst --burst-only --home-seconds 5 --burst-seconds 20

The baseline, `a06cbdf`, is the first commit on which the main job ran. It and `862f1c7` were timed in turn, on a cycle of half the length.

| | Baseline | `862f1c7` |
|---|---|---|
| Steps an hour | 18,480, 18,120, 18,720 | 25,560, 25,680, 25,920 |
| Steps a second in the burst | 7.92, 7.97, 8.13 | 10.14, 10.23, 10.30 |
| Longest step on the way out, s | 2.09, 2.03, 2.15 | 0.73, 0.76, 0.77 |
| On the way back, s | 2.31, 3.36, 2.34 | 0.79, 0.58, 0.61 |

## The reference cycle against 0.3.0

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
