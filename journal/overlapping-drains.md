# Drains that overlap

## The problem

A job had one resize at a time. After 8 s a second notice aborted a drain, and the console planned again for the old nodes, so the abort helped nobody. On the lab, with moves of 14 s and a notice of 30 s each 20 s,
seven of eight evictions became rollbacks. Since a late notice was so dear, the console also gathered notices for 1.5 s before each plan, which was most of the 2.3 s from a notice to its move.

## The design

Each node's drain is an attempt of its own, with a number, a vote and a verdict. `Extend` opens all that are asked for, beside those in progress, and `Advance` steps all that are ready. Those that commit together make one epoch,
so a wave still takes three votes. The console makes one plan for the nodes that it knows of, and splits it by node.

- **No node is in two undecided drains.** An agent then still has one move at a time. Sources that share a target stay one drain. A target that gets a notice finishes its move, and is drained next.
- **A drain's plan does not go stale with the epoch.** It fits as long as it moves exactly the ranks of its nodes.
- **A drain does not wait for another's movers to adopt its epoch.** They are stopped, and trust no map when they wake.
- **Ranks' libraries are unchanged.** They take a warning only under a new number, so each `Prepare` draws one, and the warning lists all movers. `decided` stays the number below the oldest undecided drain.
  A rank that has overtaken a slower one therefore confirms its sends until that is decided too.
- **Drains that settle together share one margin,** which the leader adds up.
- A lost node aborts only its own drain, unless it has ranks.

## Options

| Option | |
|---|---|
| Never abort, and let the second notice wait | It saves two moves only if both fit one notice. It remains for a drain that goes by a snapshot, and where the only targets are taken |
| Add moves to one attempt, under one number | Copies are named by their attempt, so a target with a notice could not move its ranks again until all had ended, and steady notices never end. One verdict would also have to tell of moves that ended differently |
| One `Begin` for each node | Each entry voids all votes and goes to every node. A fifth of 1,500 nodes would make 300 |
| Keep gathering, but for less time | Nothing is gained by it now. Notices that come during a plan make the next |

## What it gains by itself

Measured as for [margins](a-snapshots-margin.md), with those and [strikes](striking-a-holder.md) in place. Bytes and votes are for each eviction.

| Notices | Ranks | Called free | After, s | Sent, in its node's bytes | Votes | Rollbacks |
|---|---|---|---|---|---|---|
| Three of 30 s, 5 s apart, with moves of 20 s | 16 | 0 → 3 | never → 20.5 | 21.7 → 13.4 | 4.3 → 4.0 | 3 → 0 |
| | 2,000 | 0 → 3 | never → 20.4 | 826 → 251 | 4.3 → 3.0 | 3 → 0 |
| One, with a move that takes no time | 16 | 1 | 1.9 → 0.4 | 1.0 | 3 | 0 |
| | 2,000 | 1 | 1.9 → 0.4 | 1.0 | 3 | 0 |

The first rows' bytes also count a refresh of home's copy, and snapshots after a rollback or for a low margin. The last rows' gain is only the 1.5 s of gathering. The simulator has a console of its own, so the real one's time to plan is not in them.

## On a lab

`bench/spot`, with a development build, the reference link, a rank to a node and a spare for each notice, at a load of 50 to 130 on 32 cores. The first row is four runs, and each other is one. None rolled back.
The release sent 13 and 85 times a node's bytes at 16 and 64 ranks, began its move after 2.3 s, and freed the node after 8.5 to 10.4 s. Six notices 2.5 s apart saved none there. Those runs had another program and two ranks a node.

| Notices | MB a node | Move begins, s | Ranks stop, s | Free: median, most, s | Sent, in the nodes' bytes | Epochs | Snapshots |
|---|---|---|---|---|---|---|---|
| 1 of 16 | 40 | 0.23 to 0.26 | 0.51 to 0.60 | 1.54 to 1.69 | 1.0 | 1 | 0 |
| 1 of 64 | 10 | 0.27 | 0.59 | 1.50 | 1.1 | 1 | 0 |
| 4 of 20 at once | 40 | 0.24 | 0.54 | 2.02, 2.02 | 1.0 | 3 | 0 |
| 6 of 30 at once | 40 | 0.25 | 0.59 | 2.05, 2.05 | 1.0 | 3 | 0 |
| 12 of 60 at once | 10 | 0.29 | 0.76 | 2.26, 2.29 | 1.1 | 4 | 0 |
| 6 of 30, 2.5 s apart | 20 | 0.24 | 0.54 | 1.52, 1.52 | 1.0 | 6 | 0 |
| 8 of 16, 2.5 s apart | 20 | 0.24 | 0.56 | 1.52, 1.71 | 4.1 | 8 | 1 |
| All 4, which go home | 20 | 0.45 | 0.75 | 2.41, 2.41 | 2.6 | 3 | 1 |

- The 0.24 s are four round trips' worth of listing, survey and link counts. Staging takes 0.3 s here. The 2.1 s that it took [on separate machines](where-the-time-goes.md), with seven ranks to a core, have not been measured again.
- Equal times in a row showed that the leader called a node free only at its tick of 250 ms. It now does so at the commit too. The gain is within these runs' spread.
- A wave's nodes are free together, later than one alone. Probably each drain waits until the ranks have adopted the newest epoch, and not only its own. That was not traced.
- Half of a small cloud misses three times its bytes, as [the margin](a-snapshots-margin.md) predicts.

## Snapshots among steady notices

No snapshot begins while any drain's movers stand still. The first guess was that moves must always come first, since holding one back spends its notice. The simulator showed the opposite.
The margin runs out, and the job holds the emptied nodes until the cloud takes them. Each such node then stops all votes until it is found lost, and the notices behind it run out.

So once a snapshot has been wanted for 5 s without a gap, the next drains leave their ranks running until the others' moves have ended and it has begun. The table has rollbacks for 30 notices of 30 s in a cloud of 32 nodes, by how long a drain may wait.

| Notices apart, and a move, s | No wait | 2 s | 8 s | Chosen |
|---|---|---|---|---|
| 2, 3 | 6 | 0 | 0 | 0 |
| 2, 7 | 8 | 9 | 0 | 0 |
| 3, 12 | 14 | 14 | 15 | 0 |
| 3, 20 | 16 | 16 | 16 | 16 |

The chosen wait is 15 s if emptied nodes need the snapshot, since rollbacks are otherwise certain. If it is only due, the wait is 2 s, which costs no move of under 28 s its notice.
The last row stays open: a gap needs two moves' time within one notice. It needs a snapshot that can include a rank in transit. A first test, with moves of 1.5 s, passed without the fix.

## Histories

A history had each resize as a whole map against the epoch before it, so drains took turns in jobs that kept one. No checker could then have seen them overlap. A drain's record is now restated on the map of its epoch, and lists its own moves.

At first it was only restated. That passed a rank that moved unasked, and a refused drain whose move was made in a shared or later epoch. The checker now takes each rank's own record of its node in two epochs.
A drain's epoch may hold only the moves of drains that were done in it, or whose outcome is unknown, and may not change the job's size. A refused drain's move must be another request's.

## A second reading

Another model read two exemptions in the simulator's checks.

- **A warned node may be given up in a long move.** This holds only for a rollback to the snapshot that the move carries, at which all ranks have stood still since, so no work is undone. The disks' check still applies. It stands.
  The check remembers a notice for ever, so it would also excuse a machine that was taken back and started again. That can cost only time.
- **A drain is done before another's movers have adopted its epoch.** That is sound, since they are stopped and trust no map when they wake. But the check excused every member of a move that was being prepared, also one that was never stopped,
  which is more than the agents do. It now asks that the member has been frozen for that move, and the seeds still pass.

It also read the test that replaced "nodes that drain themselves together make one resize a job". Its count of moves is as strict about ranks, but the old count of epochs also ruled out a rollback, which could move a rank just once too. The test now says so.

## Checks

The model has two drains that race each other's commits and a lost source or target, a drain of another's target, and a source or target that lags the log. It finds `OverlapOnOneNode`, `ReleaseWithOtherDrain` and `ShareOneMargin`.
At first it missed two of them: its prompt nodes kill an old copy in the step that releases the new one, so two never ran at once, and nothing said that a drained node stays empty.
Both have properties now.
The simulator gives waves of notices among all its other faults, also to elastic jobs, and sends some drains home. It finds the first two, and `ReuseWarning`.
No message went wrong for that one in 1,307 seeds, so the simulator now checks the warnings themselves.

The model has no clock, so its wait for a gap may begin and end at any time while a snapshot is wanted. That shows the rule to be safe, and only the simulator shows that it helps.

With one fault the model has 279,000 states for two drains, and had 232,000 without that wait. It then had 1.8 million with a snapshot beside them, and 1.5 million with a source that lags.
Seeds 0 to 5,999 of `--evictions` pass, with 94,581 faults, 4,953 nodes called free, 2,317 strikes, and 1,175 drains that overtook another.

## A record under waves

A model that wrote none of this ran 14 jobs on labs of 7 to 18 cloud nodes, with `--history`, and all but one with the default period. Twelve checked each message, their memory, output and files. Two were `examples/coupled`, whose files were compared with stock MPICH's.
A node was killed as soon as it was called free, and came back empty. The scenes were:

- Waves of two nodes up to the whole cloud, and a silent loss straight after one, which had to go back to the safe snapshot or a later one.
- Notices to a drain's target, sources and targets that fell silent, power cuts of up to five nodes, a slow warned owner during a snapshot, and two full disks.
- A dead leading registrar or console, and `shrink`, `grow`, `move`, `snapshot` and `suspend` beside a wave.
- Ranks with shared memory and named temporary files, and rollbacks while a drained node was alive or undrained.

In about 300 notices and 61 rollbacks no job was lost, no bit or file was wrong, and no node that was called free caused a rollback. MITgcm's files were right after a notice, a loss and a resumption. Two costs remain.

**Temporary files make an eviction cost 10 s.** A moved rank asks its first node about each new name, and takes that node for switched off only after 10 s of silence. The job stands still meanwhile, and the next node was free after 11 to 13 s and not 1 s.
With a silent loss and slow ports besides, one notice of 30 s ran out. A shorter wait would take a restarting agent for a dead one, and so miss a script's change. The log would have to say that the node asked to go, [as it now does](bugs/a-temporary-name-stalls-a-job-whose-first-node-has-had-notice.md).

**A whole cloud that goes home over a slow link can miss a notice.** Eight nodes were warned 0.5 s apart at 60 Mbit/s. The first five drained onto the last three, two of those went home by a snapshot, and the last waited its turn and ran out.
Overlap would have gained little, since the two moves were 157 MB, or 21 s of the link. Warned at once, all were free within 15 s. So drains that go by a snapshot still take turns.

A wrong guess: jobs with temporary files were stopped after a rollback across drains. The test had emptied a node's `/tmp` with `rm`, which is just what a script may not do. With a new `/tmp` they ran on.
