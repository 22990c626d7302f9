# Striking a holder from a snapshot in progress

## The problem

A snapshot was dropped when any of its holders left or had no room. One of T seconds outlives notices that come at rate λ with chance `exp(-λ(T - 35))`, which for 90 s is 40% at one a minute.
[Margins](a-snapshots-margin.md) made that worse: a drained node now goes after a second, and took the snapshot along then and not at the end of its notice.

## The rule

While images are copied, `Strike` takes holders off the snapshot. If an image would then have no margin, the snapshot is dropped as before.

| The holder | Is struck | From |
|---|---|---|
| Has been emptied by a drain | When every other holder has its images. The drain waits for that | All sets |
| Cannot take its shards | At once | Other nodes' sets. It keeps its own images |
| Is lost, and ran no rank for the snapshot | At once | All sets |
| Is lost, and did | Never. The snapshot is dropped | |

An owner tells with its last vote whether its ranks were tied, and whether they need a file of its disk. One that is struck has no last vote. So the strike records the ties, and an owner with such a file drops the snapshot.
A lost owner has said neither, and "cannot tell" must not pass for "no".

## Options

| Option | |
|---|---|
| Strike inside `Settle` and `Lost` | It saves a vote. But it changes what old events mean, and a node that the safe snapshot still needs would stay in the new one until the cloud takes it |
| Strike an owner once enough of its shards are out | It frees the node sooner if one holder is slow. The vote would have to name each holder of each set, and grow with the job. `Lacks` names only the owners that wait to leave |
| Bring the next snapshot on whenever a strike leaves a low margin | A full disk is struck from that one too, without end. Only nodes that leave bring it on |

## What it gains by itself

Measured as for margins, with those in place. In the first row the leaving node's shards go first, and the others take 40 s. Totals include the snapshot's own bytes and votes.

| During a snapshot | Ranks | Sent, in one node's bytes | Votes | Snapshots: safe, dropped |
|---|---|---|---|---|
| One notice | 16 | 23.6 → 20.8 | 8 → 7 | 1, 1 → 1, 0 |
| | 2,000 | 970 → 966 | 8 → 7 | 1, 1 → 1, 0 |
| One full disk | 16 | 19.8 → 19.8 | 3 → 4 | 0, 1 → 1, 0 |
| | 2,000 | 965 → 965 | 3 → 4 | 0, 1 → 1, 0 |

The simulator counts only transfers that end, so a dropped snapshot's bytes are mostly missing from the left. The gain is the snapshot itself, for one more vote.

## The agents' part

**A node with no room for its own images** cannot be struck, and failed every snapshot. The console now leaves it for a spare after two failures. A failed capture does not say whether the node or a rank is to blame,
so the agent remembers the last two snapshots for which its disk refused the room, and the console asks the nodes after each failure. A finding in the log was the other option. But the leader drops a snapshot at its first failure,
so the log would learn of one node at a time, and could not tell one full disk from disks that are all too small. Those must not use up spares, so the job leaves at most a fifth of its nodes between two safe snapshots.

**A warned owner's images go first.** The first idea was to order what the owner sends. But a node sends only its own images, so there is nothing to order. What it waits for is a holder that shares its disk and cores among a whole group's shards.
So a holder leaves its other streams of that snapshot unread until the warned owners' images are in. Only reads wait, since a fetch that was not polled could keep a lock from the urgent one.
The gain has not been measured, because a lab's nodes share one disk. If the warned owner is itself the slow one, the snapshot takes longer by up to that owner's time.

**A holder that gets its image through another** gave up after three tries in 0.9 s, and so could drop the snapshot while that one's strike was on its way. It now asks on until the log names another supplier or drops the snapshot.
A lab test takes that path. Its strike comes within milliseconds, so it does not show the race.

**A home node with no room** dropped every snapshot of a job whose only clouds have one or two nodes. Those are home's copy too, which has no margin there without it, and each next snapshot chose the same two nodes.
The leader now remembers when each of home's nodes last had no room, and chooses those last. A new leader loses one snapshot to learn it again.
Striking the node anyway was the other option, and would serve a home of only two nodes. But a copy on one node would then replace an older one on two. So with two nodes snapshots still fail, and `status` says why.
A full home node also failed each refresh of a larger cloud's copy, so that the job could never outlive that cloud. A refresh now leaves such a node out for an hour, if two others remain.
It is not merely chosen last there, since a large job's copy is spread over all its nodes at home.

## Checks

The model takes a snapshot of a group of four, with a drain, a full disk and a fault in any order. It finds `StrikeOwnerTooSoon`, `ForgetTiesOfStruck` and `StrikeWithoutMargin`.
In the simulator a fetch now needs enough shards, where any one would do, and its disks find `StrikeWithoutMargin`.

The model's first leader stepped the snapshot before the drain, unlike the real one. Nothing unsafe came of it, but no holder ever left before the snapshot was safe, which a property that must *sometimes* hold showed.
