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
| Never abort, and let the second notice wait | It saves two moves only if both fit one notice. It remains for a drain that goes by a snapshot, for a job with `--history`, and where the only targets are taken |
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

## What is open

No snapshot begins while any drain's movers stand still, and the clock's waits for all drains. Under notices that overlap without a gap, the margin runs down and nodes are then held until the cloud takes them.
Holding new moves back for a snapshot would turn those notices into rollbacks, so moves come first.

## Checks

The model has two drains that race each other's commits and a lost source or target, a drain of another's target, and a source or target that lags the log. It finds `OverlapOnOneNode`, `ReleaseWithOtherDrain` and `ShareOneMargin`.
At first it missed two of them: its prompt nodes kill an old copy in the step that releases the new one, so two never ran at once, and nothing said that a drained node stays empty.
Both have properties now.
The simulator gives waves of notices among all its other faults, also to elastic jobs, and sends some drains home. It finds the first two, and `ReuseWarning`.
No message went wrong for that one in 1,307 seeds, so the simulator now checks the warnings themselves.

With one fault the model has 232,000 states for two drains, 1.8 million with a snapshot beside them, and 1.5 million with a source that lags.
Seeds 0 to 5,999 of `--evictions` pass, with 94,581 faults, 4,953 nodes called free, 2,317 strikes, and 1,175 drains that overtook another.
