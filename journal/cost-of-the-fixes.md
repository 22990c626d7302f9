# What the bug fixes cost

The 211 commits from `953f10fe` to `89ff839f` cost nothing in [the main number](figures-of-earlier-releases.md#the-main-number) that three runs can show.
The later median is 1.3% higher, but lies inside the earlier build's range, which is 6% wide. So it is no gain, and a loss of a few percent could have gone unseen.

## Method

    scripts/install-dependencies
    cargo build --release --locked
    bench/burst --burst-only

The two commits ran in turn, the earlier first, three times each and with no warm-up, on 9 January 2027. The machine had 32 AMD EPYC virtual cores and ran nothing else,
though its host was shared. The benchmark, the examples and the lab are the same in both commits. Never bursting, stop-and-restart and the reference cycle were not timed.

No run failed or was left out. All six gave an undisturbed run's bits and history file.

## Figures

| Steps an hour | `953f10fe` | `89ff839f` |
|---|---|---|
| Runs, in order | 23,820, 23,040, 24,480 | 24,420, 24,000, 24,120 |
| **Median** | **23,820** | **24,120** |
| Range | 23,040 to 24,480 | 24,000 to 24,420 |

| Phase | `953f10fe` | `89ff839f` |
|---|---|---|
| Steps a second at home | 2.63, 2.62, 2.62 | 2.58, 2.63, 2.64 |
| In the burst | 9.66, 9.20, 9.82 | 9.90, 9.68, 9.78 |
| At home again | 2.68, 2.64, 2.67 | 2.68, 2.68, 2.65 |
| Started in the clouds and never moved | 10.00, 9.85, 9.99 | 9.99, 9.54, 9.75 |
| `grow`, s | 4.19, 4.28, 4.14 | 4.37, 4.23, 4.40 |
| Its stall, s | 2.11, 1.98, 1.86 | 2.12, 2.29, 2.29 |
| Longest step on the way out, s | 2.36, 2.04, 1.92 | 2.33, 2.51, 2.54 |
| `shrink`, s | 3.75, 3.17, 2.67 | 3.16, 3.28, 3.23 |
| Its stall, s | 1.75, 0.99, 0.84 | 0.95, 1.06, 0.96 |
| Longest step on the way back, s | 1.98, 1.54, 1.38 | 0.97, 1.17, 1.23 |

The stall of `grow` may have grown. Its median went from 1.98 to 2.29 s, and the two ranges just fail to overlap.

## Both are below the published figure

At `862f1c7` the burst made 26,040 to 26,520 steps an hour, and `grow` stalled for 0.4 s. The medians here are 10% and 8% below that commit's, and the stall is about 2 s.

The methods differ. Those runs timed all three strategies, so stop-and-restart had used the links before `grow` did. With `--burst-only` they have carried no bulk data yet.
`862f1c7` was not run again, so these figures do not say how much of the gap comes from the method, the host, or the commits before `953f10fe`.
An [earlier run](baseline.md#against-the-baseline) suggests that the method is not all of it: with `--burst-only`, on a cycle of half the length, `862f1c7`'s longest step on the way out was 0.73 to 0.77 s.

## A snapshot and a rollback

A snapshot now syncs what the job has written, and a rollback syncs its plan and copies. On a small job that made a later snapshot flush the disk 33 times in place of 8, and a rollback 37 times in place of 16.

Two Python ranks at home each append 4 MiB to a history file, rewrite a restart file of 4 MiB and make 20 files of 4 KiB. They do so before each of two snapshots, and once more before their node is killed.
The job's directory is ext4 on a loop device of its own, whose `stat` file gives the counts. Images go to another disk, and are not counted. The disk is synced after each snapshot and before the kill.

Debug builds of `953f10fe` and `816ad26d` ran in turn, three times each, on 32 virtual cores that others used too, at a load of 56 to 64. All six runs ended with status 0.

| Step | Figure | `953f10fe` | `816ad26d` |
|---|---|---|---|
| First snapshot | Time of `snapshot`, s | 1.35, 1.14, 1.15 | 1.46, 1.79, 1.45 |
| | Flushes of the disk | 17, 18, 18 | 55, 50, 49 |
| | KiB written | 404, 392, 376 | 17,796, 17,792, 17,720 |
| Second snapshot | Time, s | 0.37, 0.45, 0.40 | 0.48, 0.67, 0.44 |
| | Flushes | 8, 5, 8 | 35, 33, 33 |
| | KiB written | 332, 236, 328 | 9,344, 9,272, 9,264 |
| Rollback | From the kill until the job runs again, s | 5.63, 5.43, 5.20 | 5.64, 5.95, 5.98 |
| | Flushes | 18, 16, 16 | 37, 34, 40 |
| | KiB written | 41,564, 41,444, 41,432 | 41,944, 41,904, 42,052 |

A snapshot's added bytes match the job's own unsynced output, which the earlier build left in the cache. A rollback writes 1% more than it did.
The medians rose by 0.3 s, 0.08 s and 0.5 s. At that load the times are only a guide, and a rollback's includes the wait before a node counts as lost. No network disk was measured.

## At `6dd7cb05`

By the same method, the median was 24,480 steps an hour (24,300, 24,600, 24,480), against 24,240 for `953f10fe` (24,240, 24,840, 23,400). That too shows no cost.
