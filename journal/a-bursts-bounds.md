# A burst's bounds

## The problem

A tester (a model) gave `grow --for 20` and went away. After 70 s all four machines were still billed. Of two clouds that differed only in price the planner took the one that cost
ten times as much, `run --on east:2` started nothing, and a cloud that stayed cut off held a job for the night.

## Who does what

The other places were reasoned about, and not built.

| Part | Where | Why not elsewhere |
|---|---|---|
| Bounds, prices and cost | In the job's offer, in the registrars' log | A console or supplier would forget the cost when it dies. Money is in whole parts of 1e-15, so that replicas add up alike and a millisecond of a cheap node is not rounded away |
| Setting them | In `grow`'s amendment, which takes effect at the commit | A request before it would outlast a refusal, and one after it would be lost with a killed command |
| The recall | The leader | It is the one process that is sure to be there. Ending the offer in the same record stops all further rentals |
| The move home, and giving up a cloud | The console | Both need the planner or the undo journal. A job with no console ends anyway |
| The stop | `supply`, or `supply --standby` on another host | The console serves files to clouds, and must not have their credentials |
| A timer in the cloud, set at the start | Not built | It would need no host at all, but in a cut it stops held nodes |

A supplier that restarts itself was in the work that was set aside. The standby covers that and the loss of its host, so only the standby was built.

## How early

Nothing tells how long a cloud takes to stop a machine. `wait_seconds` is a limit of 300 s by default, which would refuse every short burst. The time that the machines took to come is measured anyway, and stands in.
The three stalls, the 5 s and the 2% are reasoned, and have met only mock clouds whose machines boot in a second or two.
In one run on a busy lab at 60 ms, with four small ranks and machines that cost 4 a second together, the way from the recall to the last stop took about 4 s of the 12 that were kept.
`--until 30` ended 8 s early, and `--budget 120` cost 91.

## What is charged

A rental has its name in the cluster file, and a held node its agent's, which may differ by a suffix. The log knows only hashes of both. Adding the two sets would charge such a machine twice, and ending the
burst at half its budget. So an unlisted node is taken for a rental that seems unused. That undercharges one case: a node that the file does not list, for as long as a listed one boots.

## `run` and `resume`

Before the job exists there is no offer to log a rental in. A child process starts the machines, hands each to the job that holds it, and stops the rest when its parent's pipe closes.
If the whole host is lost during the boot, the start's claim in the log lapses after 30 s. Its machines are then kept as strays, which `status` names until they are stopped, started again or undrained.
A standby does not stop them: the lost command may have been a `grow --once`, whose machines the operator means to use.

## The simulator

`--offers --bounds` sets random bounds under faults and kills controllers. When the faults have ended, each job makes one more burst, which the simulated cloud judges by its own clock and meter.
Its planner is a fixed forecast of 2 s, and its bytes are free.

| Run | Result |
|---|---|
| 3,000 seeds | None failed. 6,962 moves home, 205 clouds given up, and 813 last bursts that rented machines and stopped them in time |
| A recall that leaves no time for the way | Caught |

## What failed

- The first simulated operator set a new `--until` at each look. Each change lifts a recall, so in one seed of 1,800 the leader's tick never came between two. A person would have to type four commands a second.
- A pool that says at once that it has no machine left the supplier waiting for a whole boot. The failure came before the poll that first sees the rental, and was dropped. Slow failures had hidden that.
- By reading: once a recall had ended an offer, another job's offer could take its machines, and the first job would have paid on. A recalled burst now keeps its claim.
- By reading: the console's look at the undo journal may take a minute, in which the cut may end. It asks again before it gives the cloud up.

## A night from the manual

A second tester (a model) wrote this run from the manual, before reading the code. It took 163 s on a lab at 20 ms, on 32 cores that were loaded twice over.

A detached `coupled` of six ranks grew by `east:4 --spread --until 170 --budget 1500 --abandon-after 60`. The mock cloud had a spot pool at 1 a second, of which two machines were sold out,
an on-demand pool at 3, and bytes at 90 a GB. East was cut off for 18 s. Then three spot machines got notice 2 s apart, through `watch-spot` and a stand-in on loopback.

| Checked | Result |
|---|---|
| The bits | The checksum and all 3,387 lines of the history equal those of a run at home. There was no rollback |
| The machines | Seven ran. By the mock's record the last was stopped 11 s before `--until` |
| The cost | 1280.89. The mock's clock gave 1246.1 for the machines, and the relays' 413 MB come to 37 more |
| The events | `cut`, `cut_over`, `budget_end` and `job_end`, once each and in order. A notice that is met is no event |

The manual misled in two places. The `cut` event came 11 s after the cut, where it seemed to promise 5. And the lab's page did not say where the cluster file is, or that `lab start` works from inside.
`report` prints two costs, 1232.61 in its table and 1280.89 for the burst. Both are as documented: the table leaves out boots and stops.

## Trying to break it

Each was run once on a lab.

| Tried | Result |
|---|---|
| `grow --once`, then `set --until`. Or `grow --until` onto a machine that was on already | **The machine ran on, and nothing named it.** The burst read "ended", with no overrun. Only machines that the offer had started were rentals |
| The job finishes before its bound, and its supplier is gone | `status` said `NOT STOPPED`, but **the bound passed with no event**. The leader looked only at live jobs, and only after a recall |
| A budget of 300 that is all bytes, with traffic that jumps to the link's rate after 50 s | It cost 349, and the overrun was told. Bytes are logged late. At 10 Gbit/s and 0.09 a GB, 30 s are about 3, so it is documented and left |
| Ranks of 150 MB on 200 Mbit/s, with `--until 40` | Stopped 10 s early |
| Two clouds, one cut off at the bound | An overrun, told. The other cloud's machines ran on too, until the cut healed, since the job cannot move. No held node was stopped |
| `--abandon-after 10`, with cuts of 9, 11.5 and 14 s | Kept, given up, given up. The job ended well, and the machines were stopped |
| `set --until` during the way home | The move went on, as `set` says, and the machines were stopped |
| The leader and the supplier killed at the recall, with a standby | Home in time, but stopped 20 s late, which was told. A second run, with only the supplier killed, showed that a standby takes about 35 s to step in |
| The console's node killed at the recall | Two rollbacks, and home 15 s late, which was told. A burst of 35 s keeps under a second for faults |
| A second job on one of the machines | That one ran until both had left it, and the first job had an overrun |
| A foreground `run` killed | The job was kept and gathered, and its machines were stopped 7 s late, which was told |

The first is mended by making the machines with a bounded burst's ranks and spares its rentals: `grow` and `set` do that at once, and the supplier after each change of placement.
To stop them from the console's move home would have put the cloud's credentials there. To refuse a bound on such machines would have refused any burst that follows a `shrink --no-stop`.
For the second, an overrun is now due whenever a bound has passed, with or without a recall or a live job. That also tells of bytes that are logged after the end.
One unit test said that nothing at all is due for an ended burst over its budget. It now says that of the recall, and a new one requires the overrun.
