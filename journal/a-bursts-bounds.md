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
If the whole host is lost during the boot, nothing names them, and `causeway stop` is the cure. A record for rentals without a job would close that.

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
