# What a forecast charges for files

## The problem

The forecast charged two round trips for each run of opens, and nothing else. A model that made six `stat` calls a step was promised a gain of 1.65, and waited 130 ms a step where the burst saved 40. A netCDF-4 record was charged 120 ms, and took 340.

## Counting

The machine had a load of 40 to 80 on 32 cores, so no time at 60 ms could be trusted. At 300 ms a step of 10 ms is a whole number of round trips, give or take a twentieth.
Two ranks on two cloud nodes computed, rank 0 did one chore, and both joined a sum. "Counted" is six such steps, in one run. "Charged" is from the same program at home, out of the gain that `move --dry-run` gave.

| A step's chore | Counted | Charged |
|---|---|---|
| Nothing | 0.0 | 0.0 |
| `stat` of six files that it has read, or has not | 1.5, 2.0 | 1.9, 1.7 |
| `access` of a stop file | 0.9 | 1.0 |
| Reads three files again | 1.0 | 0.9 |
| Reads a new file | 4.1 | 3.9 |
| Makes three files | 1.0 | 0.9 |
| Rewrites three | 4.1 | 4.0 |
| Opens a log, appends and closes | 1.0 | 1.0 |
| Opens for update, and reads or appends | 1.0, 1.0 | 1.0, 1.0 |
| Appends twice in that way; or once, and then a `stat` | 2.1, 3.1 | 2.1, 3.0 |
| Writes a file and renames it | 2.1 | 2.0 |
| `mkdir` | 2.0 | 2.0 |
| `fsync`; `flock` and its release | 1.0, 2.0 | 1.0, 2.0 |
| A listing | 3.1 | 2.7 |
| A record in a closed netCDF-3 file, or netCDF-4 | 4.1, 7.1 | 4.1, 6.7 |
| Four ranks of a node each make a file with `O_EXCL` | 5.1 | 4.8 |
| Writes to an open file; `nc_sync` of one | 0.4, 0.4 | 0.0, 0.0 |

The charges were fitted to these counts, so the table shows that the library sees the calls, and not that other programs will fit. The last row is probably the time before the file gets its lease.
Two counted chores do not fit the rules: an `fstat` after a write with none before it costs 2 and is charged 1, and reading a file and opening it for update without a change costs 2 and is charged 3.

## Wrong guesses

- We took netCDF-3's four round trips for the price of changing a file in place, and charged that when `fstat` showed a new version. A plain update was then charged 4.3, and costs 1. Eleven sequences of calls showed the parts: each further open after a write, and the first `stat` after one.
- A turn used to end after 5 ms of computing, so a program with shorter steps had one turn in its life. A node forgets at a message or after a second, and now the count does too.
- Charging every look for a stop file as part of a step made it four times as dear at four times the speed. The examples look twice a second by the clock. Looks that find nothing and are 250 ms or more apart now stretch the time by a share. A program that looks in every twentieth step is undercharged by that.
- The last 128 turns' times gave the rate, so a flurry of files just before a watch would have looked like the usual pace. Sums by the process's age replaced them.

## Against outcomes

MITgcm's coupled case had 7 ranks on two cores at home, and six cores on offer at 60 ms, with no snapshots. The outcome is model hours in 25 s after `grow`, against 16 s shortly before.

| Run | Gain by `plan`, by `grow` just after it, and from the recording | Outcome | Hours a second at home, in the cloud | Stall: forecast, outcome |
|---|---|---|---|---|
| 1 | 1.39, 1.42, 2.28 | 1.28 | 1.00, 1.28 | 0.9 s, 0.75 s |
| 2 | 2.53, 1.75, 1.34 | 4.35 | 0.31, 1.36 | 0.9 s, 2.95 s |
| 3 | 2.66, 2.64, 2.08 | 2.88 | 0.38, 1.08 | 0.8 s, 1.18 s |

The job's own speed at home varied threefold with the machine's other load, and forecasts of one run differ by up to 1.9 times. All nine said that the burst would pay, and it did. These runs cannot show an error of 20%, for the gain or for the stall. That needs a quiet machine, and four more models.
