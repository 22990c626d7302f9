# Timing the port

Six parts of [the work that was set aside](work-set-aside.md) came onto main: the relays' event loop, delivery under overload, linear growth, cheaper snapshots with overlapped moves, the short wait for a silent node, and Open MPI's ABI.
Every figure in their journal pages was of the old build. The question was whether the gains had survived the port.

Those of recovery, snapshots and stalls have. Traffic is better in two runs of three. The main number, steps an hour, has not moved.

**The six were timed together**, with every other change of the 91 commits from `6ecf0dcb` to `220ca439`, which include fixes of wrong answers. Nothing here says what one part gains by itself on this code.
Such figures exist only for the old build, in the parts' own pages.

## Method

    scripts/install-dependencies
    cargo build --release
    bench/burst --reference --burst-only --scale 0.33
    bench/traffic steady --seconds 10
    bench/recovery --ranks 6 --work 10 --rounds 2 --spare

The two commits ran in turn, the earlier first, three times each and with no warm-up, on a quiet machine of 32 virtual cores. Both used the later scripts and examples, with `CAUSEWAY` naming each one's binary, and so each ran its own lab.
No run failed or was left out, and each checked its bits or messages. The machine's host was shared: it withheld 2, 9 and 3 processor seconds from the earlier build's rounds of about three minutes, and 3, 19 and 19 from the later one's.

The sizes were set by the half hour that there was. A full cycle and its check take about six minutes, so six of them did not fit. A third of the size had been timed before, so it could be compared. Traffic ran for 10 s, where a rate counts as held only after 60.

`bench/attrition recovery` has a spare, but needs an undisturbed burst first, and `bench/recovery` killed a node and had no spare. So the latter gained `--spare`. Its first trial reported a recovery in 0.13 s.
It had taken any second epoch for the rollback's, and `grow` had made one. It now counts the epochs just before the loss. Its times from when the node is given up are within 0.2 s of those that `run` printed.

## Results

Every run is given: [the cycle](timing-after-the-port.md#the-cycle-at-220ca439), [traffic](timing-after-the-port.md#traffic-at-220ca439), and [snapshots and recovery](../bench/results/recovery.md#on-the-lab).

| Median | Change | The two builds' ranges | So |
|---|---|---|---|
| Steps an hour | +0.4% | Touch; one step is 61 an hour | No gain shown |
| Steps a second in the burst | -1% | Apart | Slower in each pair, by 1 to 4% |
| The stall of `grow` | -19% | Apart | Better |
| The stall of `shrink` | -14% | Apart | Better, and 27% fewer bytes cross |
| All of `shrink` | +9% | Overlap | Slower in two pairs of three |
| p99 across | -54% | Overlap | Better in two pairs, and worse in the third |
| Processor time a message | -7% | Apart | Better |
| A snapshot's pause | +2% | Overlap | No change |
| Until it is safe | -37% | Apart | Better |
| From a silent loss until the ranks run | -64% | Apart | Better; nearly all of it is the shorter wait |

## Wrong guesses

- **That shorter stalls would show in the cycle.** They save about 0.7 s of 59, and the slower burst takes most of that back. Forcing's share of the burst rose from a median of 3.4 to 6.9%, while that of the other steps fell from 2.9 to 0.5%, so a delay may only have moved to another step. It was not traced.
- **That `6ecf0dcb` always collapses at this rate.** Another program with uneven traffic had given it a p99 of 5 to 14 s in three runs of three. With the example it collapsed in one. Three runs of 10 s cannot show that the later build never does.
  Its own worst run had a p99 of 385 ms in its first half and 152 in its second, in a round from which the host withheld 19 s. The host withheld as much from the round before, which was much better.
- **That the ported snapshots would pause 0.15 s longer**, as the old build's did. Six values each show no difference.

## What the runs turned up

Both are in `6ecf0dcb` too, so the port did not cause them. The earlier figures come from other machines and days, and neither has been traced.

- **Daily output and coupling take a third of the burst.** At the same size they took 14 to 15% at `4c9c97b`, just after [a fix](bugs/each-new-file-in-a-subdirectory-waits-for-home.md) had brought them down from 36%.
  That run's host was busy, which lengthens the median step and so lowers the share, and its burst was no faster than today's in its worst run. But 0.4.0 made 20,400 steps an hour on a quiet machine.
  Here the median step is only about 15% longer than the ceiling's. Without the daily cost the burst would make about 8.5 steps a second in place of 5.7, while stalls of no length would save 3 s of 59. So the next gain in the main number lies in the daily output.
- **A snapshot's pause is over twice what it was at `ee89b14`**, whose runs had no offer.

Not timed: the full cycle, a burst among dying nodes, 2,000 ranks, a model at home against stock MPICH, and threads a rank.

## The figures that these replaced

### Snapshots at ee89b14

`bench/recovery --ranks 6 --work 10 --rounds 2`, with a killed node and no spare, on an idle machine of 32 virtual cores.

| Seconds | Aim | Run 1 | Run 2 | Run 3 | |
|---|---|---|---|---|---|
| The job stands still for a snapshot | 0.25 | 0.18, 0.21 | 0.26, 0.19 | 0.17, 0.15 | missed in one of six |
| Until the snapshot is safe | 2.7 | 4.56, 2.34 | 4.48, 2.31 | 4.25, 2.19 | missed by each run's first |
| Work lost to it | | 1.10, 0.63 | 0.84, 0.78 | 0.80, 0.70 | |
| From a node's death until all ranks run | 6 | 6.86 | 6.82 | 6.47 | missed |
| Of that, after the node is given up | 1 | 1.70 | 1.80 | 1.70 | missed |

Two runs of `bench/attrition recovery` at `726f77ad` took 6.0 to 9.2 s, all but 1.2 s of it in the wait for the silent node.

### Steady traffic

| Row | Target | Measured | |
|---|---|---|---|
| `steady`: 256 ranks on 128 nodes | 10,000 a second each | Held in two of three runs of 5 s | |
| Its p99 across | 60 ms | 127 and 143 ms; 1,150 in the run that was not held | missed |
| Its processor time a message | 3 µs | 9.0 to 9.8: ranks 4.3, agents 3.5, relays 1.7 | missed |

### The cycle against 0.5.0

    bench/burst --reference --burst-only --scale 0.2

The two in turn, on 32 otherwise idle cores. Each build runs its own lab, and only the later one's hosts differ as machines do.

| | 0.5.0 (`c8f2eab9`) | `726f77ad` |
|---|---|---|
| Steps an hour | 18,700, 17,600, 18,200 | 17,500, 18,700, 18,100 |
| Share of the ceiling | 59 to 64% | 59 to 63% |
| The stall of `grow`, s | 1.04, 1.22, 1.14 | 1.82, 1.53, 1.59 |

### What correctness cost since 0.4.0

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
