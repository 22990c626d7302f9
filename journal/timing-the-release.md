# Timing the release

Several aims had never been timed on a quiet machine, or only on earlier code. This page has the method, and what is known of each miss. The figures are in [`bench/results`](../bench/results).
Nothing here says what one change gains by itself.

## Method

Four machines of 32 AMD EPYC virtual cores ran nothing else, for an hour at most each. The builds were plain release builds. No run was left out.

| Machine | Commit | What ran |
|---|---|---|
| 1 | `54a9007f` | Losses, notices, calls and bad paths |
| 2 | `0eaad48a` | Real models |
| 3 | `6f6ae191`, `6ecf0dcb` and `a06cbdf`, all under the first one's scripts | The cycle, and crowded threads |
| 4 | `6f6ae191` and `a06cbdf` | The plain cycle again |

Ten losses at one a minute take ten minutes, so **each row of `bench/attrition` ran once**, and with no older build beside it. The host withheld 110, 45, 40 and 8 processor seconds from the rows `loss-60`, `loss-30`, `notice-60` and that of 2 GB.
A throwaway script called each row and then cancelled the job, [as before](timing-snapshot-levels.md#method). One undisturbed burst of 75 s with snapshots off gave the pace, 9.49 steps a second, which was 9.32 to 9.68 in its thirds.

That burst made 749 steps, and each row's files and checksums equalled its own that far. Beyond it the rows were compared with each other. The row of notices, which never rolled back, agreed with `loss-60` through
4,342 steps and 1,603 files, and with `loss-30` through 1,782. The row of 2 GB had an undisturbed burst of its own, of 30 s and 7.50 steps a second, so only its first 250 steps of 659 were checked.

## The cycle

[The calm cycle](../bench/results/burst.md#calm) makes 970 steps where the ceiling allows 1,469. This is roughly where the other 500 go, from the medians.

| Loss | Steps | Cause |
|---|---|---|
| Daily output and coupling | 140 | [Eleven round trips a day](round-trips-of-a-move.md#a-day), which exclusive creations and confirmed sends need |
| The ordinary step, 103 ms for 92 | 95 | [Halos between nodes, and two threads on a core](the-reference-cycle.md#each-phase-on-a-quiet-machine). Stock MPICH on one machine takes 97 |
| Forcing, restart dumps and other slow steps | 90 | A round trip for each open, and a dump's bytes |
| `grow`: 8.6 s of the offer, less the ceiling's stall | 70 | It watches the job at home's speed, and then stalls |
| Home's two phases, and `shrink` | 30 | Sixteen ranks do not divide evenly among four cores |
| Not traced | 75 | The plot shows slow seconds just after `grow` |

The stall on the way out [was bound by home's four cores](the-timeline-of-a-stall.md#where-the-time-goes) in an earlier build, and was not profiled again. Why `shrink` takes 4 s longer than in `6ecf0dcb`, and stalls for longer, was not traced.

Among dying nodes, the first run made no new step for 14, 16, 16 and 9 s after its four losses, although each rollback took under 2 s. The rest is the wait for a silent node, which is longer with no spare, and the replay. We did not time those apart.
Fifteen seconds lost in each thirty leave half, and the day's habits take a quarter of that. In one new run and two old ones a gap of about 30 s between new steps reached into `shrink`. That was not traced.
The host withheld 16, 90 and 406 processor seconds from the new runs, and their speeds fall in that order. From the old ones it withheld 137, 2 and 1, and from the calm ones at most 78.

In the first trial against the baseline the host withheld 389 processor seconds in four minutes, and we cannot say from which runs. Two new runs then made only 4.2 and 3.4 steps a second in the burst, and the baseline's made 6.5 to 7.8.
So we timed it again on a fourth machine, whose host withheld under a second. Both trials are published. Whether the new code suffers more from a crowded host was not tested.
The new runs are a fifth below [the 25,560 of `862f1c7`](baseline.md#against-the-baseline), while the baseline's are as they were then. That build's longest step on the way out was 0.8 s, and is now 2.0. `grow` now takes 4 to 6 s of the offer's 20.

## Losses and notices

[The figures](../bench/results/recovery.md#a-burst-among-dying-nodes) miss all four aims. With the best period, snapshots that cost C among losses that come every M waste [`sqrt(2C/M)`](the-period.md#the-period) of the time.

| | A loss each 60 s | Each 30 s | Each 60 s, 2 GB |
|---|---|---|---|
| C, from the time that nothing else explains, s | 0.95 | 0.83 | 4.6 |
| Of that, the pause that `report` gives | 0.76 | 0.72 | 1.1 |
| The formula's waste | 18% | 24% | 39% |
| Recoveries, and slow steps after them | 5% | 10% | 19% |
| What that leaves | 77% | 66% | 42% |
| Measured, and from the second loss on | 76, 78% | 62, 64% | 36, 41% |
| The C that would meet the aim, s | 0.31 | 0.32 | 1.3 |

So the period is about right, and the miss is the cost of a snapshot. With 200 MB that is mostly its pause, which is twelve round trips long. We did not trace what fills the pause.
With 2 GB it is mostly outside the pause, probably because a node's one core also copies its image. A rollback there takes 7.8 to 8.8 s, against 1.2 to 1.8. Neither was profiled.

Notices cost 0.9 s each, or 1.5%, which alone would meet the aim. The rest is 24 snapshots. [A notice counts as evidence of a coming loss](the-period.md#learning-sooner), so there were three snapshots between the first notices,
and one between the last. The first three minutes kept 91 to 94%, and the last four 96 to 99%. The median step of that run was 1.5% shorter than the undisturbed one's, which flatters it by as much.

## Calls

Eight of 26 [cases](../bench/results/messaging.md) on a node miss the aim, and three of ten inside a domain. None was profiled on this code.

| Miss | What is known |
|---|---|
| Small allreduce, barrier and all-to-all on a node | 0.3.0's code was level with the peers, and [a later build was 15 to 28% behind that](figures-of-earlier-releases.md#messaging). The cause was never found |
| Halo of 8 B | An earlier profile put it in posting and ending four requests. The same exchange by `MPI_Sendrecv` has none, and is level |
| Halo of 128 KB on a node | A round trip of that size is faster than the peers', so the cost is in eight ranks copying at once. The same 0.3.0 took 79 µs on one machine and 245 on another, and the peers ranged from 65 to 215 here. Not traced |
| Allreduce of 20 MB in place; threads' round trips | Not traced |
| 64 KB halo and 4 MB round trip in a domain | Causeway encrypts and sends datagrams, where the peers give plain TCP a whole message. In an earlier profile the cipher had 9% of the halo's time |
| 8 B round trip in a domain | The libraries' ranges overlap |

## Late packets and outages

[Both are met](../bench/results/relays.md#late-packets-and-outages) at 300 Mbit/s. At 3 Gbit/s late packets miss in two runs of three. An [earlier profile](late-packets-and-outages.md#on-the-lab) found the receiving thread always busy,
since reordering breaks up the kernel's batches. Under 2% of the packets overflowed a queue here, which fits that. Outages miss in one run of three, by five points, and that was not traced.

## Real models

The quiet machine could install packages only, so [these five](../bench/results/models.md) are not the models of [the earlier runs](real-models.md). We wrote their cases. The forecast was not fitted to any of them.

| Miss | What is known |
|---|---|
| OpenFOAM at 0.54 of home | `strace` shows that rank 0 calls `stat` on four dictionaries in each step, and on none with `runTimeModifiable false`. That setting shortens the cloud's step from 530 to 325 ms, or by over three round trips. Home's is 260 to 290. The other 60 ms were not traced |
| Its forecast without those looks is 31% too low | The forecast rose by a tenth where the outcome rose by three fifths. So its good forecast as shipped is two errors that cancel: it undercharges the looks, and overcharges something else |
| Quantum ESPRESSO | In each iteration rank 0 looks twice for each of two stop files, and on a busy machine `run` said that it waited 44% of its time for home. The forecast saw files, and refused once, but charged too little |
| Meep | It gains only 1.4 to 1.6 from eight nodes at home, so most of the miss is not the cloud's. Its halos are large, and the forecast charges 10 µs for a message between nodes whatever its size. That is by reading, and was not profiled |
| GROMACS, 25% too high | On eight nodes at home it is no faster than in the cloud, so the error is again in what spreading costs |
| Stalls of small jobs, 1.3 to 1.7 s for 0.8 | Only 36 to 55 MB cross, so the time is not the link's. The forecast has 6.5 round trips, which were fitted to the coupled example. What the other 0.5 to 0.9 s wait for was not traced |
| Quantum ESPRESSO's stall, a third of its forecast; Meep's, nearly twice | Not traced |

Debian's own Meep does not start at all. It links Open MPI's C++ bindings, `libmpi_cxx.so.40`, which need a symbol that the library lacks.

## Repeated looks

We expected [two round trips for six files](file-round-trips.md#counting), and [counted](../bench/results/files.md#repeated-looks) two and five in turn. By reading `remote/lookup.rs`, a node checks in one batch only the files whose contents it keeps,
and the names that were last used below a directory that it has to look up again. These files were only ever given to `stat`, and lay at the top of the job's directory. Each absent name is likewise asked for by itself.
Once a step's looks take over a second, the first answers have expired when the next step begins, and each costs a round trip in every step. That is why six files cost six at 300 ms, and thirty cost thirty at 60.
OpenFOAM has read its four files, and they lie in subdirectories, so this reading does not explain its three round trips.

A Python environment that is [served from home](served-prefixes.md) pays in the same coin, for files that it opens once. On a busy machine, `import numpy` in a cloud took 119 s on `54a9007f`, 41 s on `6ecf0dcb`, and under a second at home.
`import meep` had not ended after six more minutes. The suspect is the serving of prefixes, and it was not traced. Ranks that import at home and are then moved do not pay this.
