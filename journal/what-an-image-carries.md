# Sending fewer bytes

## The problem

A coupled job stands still while its ranks' memory crosses the link, and clouds bill for what leaves them. Four savings were
on the table: zero pages, compression, pages that ranks have in common, and copying ahead while the rank runs.

## What real ranks hold

The written private pages of running jobs were saved and examined, in chunks of 256 KiB. Sizes are MB over all ranks.
Speeds are one core's, on a shared machine.

| | OASIS tutorial, 6 ranks | ScaLAPACK LU, 4 | mpi4py with numpy, 6 | MB/s |
|---|---|---|---|---|
| Written pages | 40.4 | 7.0 | 108.3 | |
| of which zero | 3.3 | 0.3 | 1.2 | |
| of which also in another rank | 4.0 | 0.1 | 1.0 | |
| LZ4 | 12.4 | 3.6 | 43.2 | 550 to 770 |
| zstd level 1 | 8.9 | 3.1 | 32.8 | 300 to 470 |
| zstd 1 after grouping the bytes of doubles | 8.6 | 2.9 | 42.1 | 260 to 400 |
| zstd 1 with each page sent once | 7.5 | 3.1 | 32.6 | |

These are small programs. No full climate model was at hand.

## Compression: zstd, while the link has work

zstd leaves 15 to 28% fewer bytes than LZ4. Grouping the bytes of doubles gained 4 to 6% on two programs and lost 28% on the
third, so it is left out. At 400 MB/s one rank's compressor is slower than a 10 Gbit/s link and faster than its share of a busy
one, and an agent does not know which it faces. So a chunk is compressed only if the one before is still waiting for the
network. That keeps both busy without a rate estimate. After a chunk that does not shrink by a tenth, up to 16 are not tried.

## Shuffling, second try: kept where a sample gains

Larger programs gave another answer. One rank's written pages without the zero ones, in chunks of 256 KiB: percent left by zstd 1, and MB/s of one core
in two runs on a busy machine.

| | Plain | Always shuffled | By a sample of 16 KiB | The better of both |
|---|---|---|---|---|
| Coupled example, `--real-memory` | 54.6; 600, 710 | 42.6; 390, 450 | 42.5; 330, 360 | 42.5; 220, 250 |
| PETSc, a conjugate-gradient solve | 25.6; 600, 620 | 14.7; 760, 770 | 15.0; 740, 730 | 13.5; 380, 430 |
| MITgcm's atmosphere | 39.6; 560, 730 | 39.3; 490, 600 | 38.0; 480, 520 | 37.8; 260, 200 |
| MITgcm's ocean | 28.2; 660, 540 | 30.3; 370, 360 | 28.2; 430, 310 | 28.0; 230, 160 |

Always shuffling loses on one, and the sample never does. A frame for each plane was expected to gain by its own tables, and gained 0.2 points at most on whole chunks.
Shuffling often saves fewer bytes for each second of work than plain zstd, so it is tried only while three of a sender's four places in its queue are full. Snapshots
did not shuffle, since they cost the job's own cores. [Both rules changed](what-a-snapshot-costs.md#coding) once differences were shuffled.

## Common pages: once for each target node

The guess was that Python ranks would share most of their heap. They share 1%, probably because address randomisation changes the
pointers in almost every page. What ranks do share is arrays: grids, masks and tables. That saved 16% on OASIS, and a model with large
replicated tables would save more.

While they run, the ranks that one node will take offer 64-bit hashes of their pages. A page that two offer is fetched once,
before the stall. A hash that short is safe because the image's checksum is over the real bytes.

Sharing across a whole domain would need nodes to fetch pages from each other, down a tree. To see what it could save, the pages of
three programs were saved with 16 ranks each, and compressed with zlib at level 1. Meep is an electromagnetic stencil code, here on a
grid of 120 cubed, driven from Python. Sizes are MB over all ranks.

| | Written, not zero | Each rank alone | Once a node of 4 | Once a domain |
|---|---|---|---|---|
| OASIS tutorial | 68 | 16.0 | 11.9 | 11.4 |
| mpi4py with numpy | 327 | 142.6 | 142.0 | 141.8 |
| Meep | 1,447 | 507.0 | 506.0 | 505.4 |

Beyond sharing on a node it saves 4% at most. With one rank a node it would save 29% on OASIS, which is 0.3 MB a rank, and nothing on
the two larger programs. So it was not built. A model with large replicated tables would change that.

## Copying ahead, first try: removed

The same machinery can send every page ahead that did not change in half a second. It needs no dirty-page tracking, since pages go
by content. Commit `41669cb` does that when agents have `CAUSEWAY_COPY_AHEAD` set. All ranks moved from one node to another over
100 Mbit/s and 60 ms, a link slow enough that the shared machine mattered little. Medians of three:

| | Whole resize, s | Stall, s | MB across | Seconds lost in a burst |
|---|---|---|---|---|
| mpi4py | 5.3 → 6.9 | 4.9 → 0.9 | 44 → 48 | 5.2 → 4.9 |
| OASIS | 1.6 → 2.0 | 1.0 → 0.6 | 9.4 → 9.9 | 1.4 → 1.5 |
| ScaLAPACK | 0.5 → 1.1 | 0.2 → 0.2 | 0.7 → 0.9 | 0.4 → 0.8 |
| Coupled example, 4 × 20 MB | 8.8 → 11.9 | 8.4 → 7.8 | 91 → 113 | 8.6 → 10.5 |

The stall is the wrong thing to count. While pages go ahead the job runs at its home pace, a third of the pace that it is waiting
for, so the last column charges that time at two thirds. Then only the program with a static heap gains, by 6%. A model that
rewrites its fields pays for the link twice. Copying ahead also needs twice the memory on the target, and lengthens a `shrink` that
has a spot instance's two minutes to finish in.

## Copying ahead, second try: kept

That account had two faults. It counted only `grow`: before a `shrink` the job runs at its best pace, so time taken out of the stall is all
gain. And half a second is a poor witness, since the coupled example rewrites a sixteenth of its state at each step.

A rank that is about to return has a far better witness, its whole stay. The target notes a hash of each page that arrives, which is 2 MB for
each GB. At the next move the pages that still have those hashes go ahead. Soft-dirty bits would say the same with no hashing, but the test
kernel was built without them. A stay under 5 s is not trusted, and that gave the comparison: out and back over 100 Mbit/s and 60 ms, with stays of
3 s and 6 s in turn, on a shared machine.

| The move home | Stall without, s | Stall with, s | Whole move, s | MB across |
|---|---|---|---|---|
| mpi4py, 6 ranks | 4.30, 4.61, 3.82 | 0.60, 0.46, 0.45 | 4.2 to 5.1 → 4.4 to 4.7 | 46 to 63 → 47 to 48 |
| Meep, 4 ranks | 24.4, 23.9, 24.1 | 17.1, 17.0, 16.9 | 24.6 to 25.0 → 24.4 to 24.7 | 299 to 302 → 296 to 298 |
| OASIS, 3 of 6 ranks, one run | 0.94 | 0.44 | 1.3 → 2.1 | 21 → 16, with its own traffic |

Almost no page crosses twice, so a deadline is no harder to meet. OASIS sent its pages ahead while its own messages used the link, and ended before it
could be measured again. The pages take memory on the target until the verdict, up to half of what the arrivals leave free.

A first `grow` has no such witness and copies nothing ahead. The coupled example rewrites all its state within a burst, so it gains nothing, and the
main benchmark's ratio to stop-and-restart is not changed by this.
