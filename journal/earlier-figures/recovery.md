# Snapshots and recovery

[Surviving a node](../../docs/recovery.md) says what is timed here.

## On the lab

    cargo build --release
    bench/recovery --ranks 6 --work 10 --rounds 2

Six ranks of 500 MB run in one cloud of the [lab](../../docs/lab.md), each on a node of two cores, 60 ms from home with 0.1% loss. A run times two snapshots and then kills a node.
The commit is `ee89b14`, on an idle machine with 32 AMD EPYC virtual cores and 125 GiB. Each rank takes 337 MB in its parity group.

| Seconds | Aim | Run 1 | Run 2 | Run 3 | |
|---|---|---|---|---|---|
| The job stands still for a snapshot | 0.25 | 0.18, 0.21 | 0.26, 0.19 | 0.17, 0.15 | missed in one of six |
| Until the snapshot is safe | 2.7 | 4.56, 2.34 | 4.48, 2.31 | 4.25, 2.19 | missed by each run's first |
| Work lost to it | | 1.10, 0.63 | 0.84, 0.78 | 0.80, 0.70 | |
| From a node's death until all ranks run | 6 | 6.86 | 6.82 | 6.47 | missed |
| Of that, after the node is given up | 1 | 1.70 | 1.80 | 1.70 | missed |

The pause is the longest gap between two steps, less the usual gap. A rank's own pause was not timed. It is at least two round trips, so its aim of 0.1 s is missed on this link.
The lab has no rate limit inside a domain, where the aim of 2.7 s allows for 10 Gbit/s, and its nodes share one disk. By its rule the default period is then about 150 s, and snapshots cost about 0.6% of the steps. `--period` waits for it.

## In the reference cycle

    bench/burst --reference --burst-only --kill-node --snapshots 15

One run of `ee89b14` lost a cloud node half-way through [the burst](burst.md#the-reference-cycle), and ended with the bits and files of an undisturbed run. The rollback took 1.6 s, but the job made no new step for 36 s, where the aim is 15.
With no spare node it then made 5 to 6 steps a second in place of 8, and did its lost work again at that speed. No other period was tried.

## A burst among dying nodes

    bench/attrition
    bench/attrition mixed --seconds 3600

The first gives the share of an undisturbed burst's steps that 16 ranks of 200 MB keep under each kind of loss, on 21 cores. The second mixes the kinds for an hour.
Every row must end with the undisturbed run's output and files. `--help` lists the rows and sizes.

This is one run of a release build of `9ae3b5db` with `--seconds 60`, on an idle machine of 32 AMD EPYC virtual cores. The undisturbed burst made 8.33 steps a second.

| Row | Aim | Share | |
|---|---|---|---|
| A silent loss every 60 s, so only one | 85% | 52% | missed |
| One every 15 s | 55% | 18% | missed |
| One node at a third of its speed | 90% within a minute | It was left after 29 s. The last 20 s ran at 118%, so the undisturbed pace is not even, and short runs are rough | |

Each loss cost one rollback and no move, and each row ended with the same 625 lines and 163 files.

Two runs of `726f77ad` with `--seconds 20` gave six values each for two more rows. A snapshot cost 1.2 to 2.4 s of work, where the aim is 0.25 s for larger ranks; 0.4 to 0.5 s of that was its pause.
Recovery took 6.0 to 9.2 s, where the aim is 2.5 s; all but 1.2 s was the wait for the silent node. `calm` gave 112 and 113%, so its baseline is at fault. The other rows have not been measured at this size.

## An hour of losses

These runs used `bench/attrition` of their own commits, which had no [standing offer](../../docs/offers.md).
The ocean runs in one cloud, the atmosphere in another and the coupler at home, with default settings, on the reference link. About every 40 s a node with a rank, or now and then two, is rebooted, replaced or paused
for up to 20 s, and the ranks are then spread out again. Each row is one run of a development build, with replicas, on a machine that was busy with other work.

| Model | Commit | Minutes | Nodes struck | Rollbacks | Against an undisturbed run |
|---|---|---|---|---|---|
| The example | `2838b51`, before its rebase | 60 | 105 | 87 | The same checksum, 2,703 lines and 1,629 files |
| The example, `--gap 10 --seed 5` | `5637f7d` | 13 | 38 | 29 | The same checksum, 679 lines and 363 files |
| MITgcm's coupled case, struck in the same way | `2838b51`, before its rebase | 60 | 104 | 89 | The same output, and 2,277 of 2,283 files. Six logs differ in their timings and host names |

In the hour-long runs a rollback took 0.9 s at the median and 5.8 s at most, from when the node was given up. MITgcm made the rest of its 1,200 steps at home.

## On separate machines

141 [virtual machines](machines.md) ran a release build of `f2849d2` once: 32 nodes at home and 48 in each of two clouds, each with one core. No disk was shared.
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
