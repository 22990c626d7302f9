# A snapshot's margin

## The problem

Every announced eviction took a snapshot of the whole job before its node was free. On the lab one notice sent 13, 85 and
230 times its node's bytes at 16, 64 and 256 ranks, and on separate machines moving one rank sent 5 GB of shards, half in the cloud that lost nothing.
The roofline is the node's own bytes and three votes: staged, copied, adopted.

Three rules each asked for that snapshot. A resize waited until no snapshot named a node that it released. Any new epoch made one due. And so did the loss
of any holder. Yet a cloud's parity group can spare a third of its nodes, and a rollback already crosses moves.

## The rule

A *level* is a snapshot with the holders that count for it: the safe snapshot with all of them, and home's copy with those at home. Its *margin* without some nodes
is how many more its images can then lose. A drain settles at once if every level keeps a margin of one. The next snapshot comes early if the safe one has less than two,
which is what the narrowest code begins with. Otherwise the drain waits for one try at a snapshot, as before.

- An owner of whose disk the snapshot needs a file leaves no margin.
- Only the images that the leaving nodes have a part of count. A job on two nodes has a low margin that no snapshot mends, and it must not take one for every drain.
- Memory and disk, once they are levels, are two more entries in `Job::levels`.

## Options

| Option | |
|---|---|
| One threshold for going and for the early snapshot | Reasoned only. At two, a group of four never lets a node go at once. At one, a job runs for a whole period with one loss to spare |
| Let `Settle` mean this for every resize | Old logs would replay to other states, and a `shrink` has good reason for its snapshot. So a request says `is_drain`, which older logs lack |
| Carry "a snapshot has been tried" over the drain's epoch, and nothing else | A drain that does need a snapshot then takes the old one for its one try, and releases with no margin. `has_drained` tells the two apart |
| Rebuild only the lost shards on the target | Not built. It would keep the margin whole for about one more node's bytes times the code's width, and needs a new kind of transfer |

## What it gains by itself

From `cargo run -p causeway-sim --example evictions -- RANKS`: images of 200 MB, the reference link, and local work that takes no time. 16 ranks have a node each in two domains, and 2,000 have four to a node in four.
Home's copy is an older snapshot. Each cell is one run, since the simulator repeats itself. Figures are for each eviction.

| Notices | Ranks | Sent, in its node's bytes | Votes | Snapshots in all |
|---|---|---|---|---|
| One | 16 | 22.2 → 1.0 | 6 → 3 | 1 → 0 |
| | 2,000 | 968 → 1.0 | 6 → 3 | 1 → 0 |
| Four, 15 s apart | 16 | 34.2 → 14.3 | 6 → 3.8 | 4 → 1 |
| | 2,000 | 1,530 → 189 | 6 → 3 | 4 → 0 |
| A fifth of a cloud at once | 16 | 11.6 → 11.6 | 3 → 3 | 1 → 1 |
| | 2,000 | 39.7 → 1.0 | 0.2 → 0.1 | 1 → 0 |

The rows of four include refreshes of home's copy, which fall due in that minute by their own clock: all but 1.0 of the 189.
**A small cloud gains least.** Its group of eight can lose three nodes, so the second eviction brings a snapshot, though the node does not wait for it.
Three times a node's bytes is therefore reached only while a period has fewer evictions than a group has margin.

## Checks

The model has a group of four with tied ranks, two drains, and a lost node, an emptied disk or an abort at any moment. It finds `IgnoreMargin` and `ForgetNeededOwners`.
The simulator rebuilds each image from what its disks hold, whenever the job's hosts or safe snapshot change and whenever a node is called free. It finds both too.

## Wrong guesses

- The simulator took any shard for a whole image, and its nodes never told an image's size, so it had never run a wide group. A check of margins would have passed for nothing.
- The first measurement had a fifth of the small cloud go for 1.0. The only snapshot was also home's copy, which adds two holders to every image. A wave now begins after a second snapshot.
- Needed owners looked safe, since `dispensable` keeps them. Seed 166 showed another way out: a notice during a long move gave its node up as if it were lost, and asked only whether the images were whole.
- Home's holders looked as good as any for the margin. But when one set lost its last holder there, the log dropped every set's, also of images that no cloud had whole. Seed 2884 lost a snapshot so in the rollback that had chosen it.
  Such images now keep them. A job from before format 9 does not, since its log must replay as it did.

## A holder that is called free during a rollback

A simulator run called a warned holder free during a rollback. The rollback then failed, and the job was shelved on the holders that it had had before, that one among them.
No image went missing by that alone, since the log drops a snapshot that is not whole without the nodes it gives up. But the shelf counted on a copy that its owner had been told to destroy.

Two kinds of node were treated as one. A node that fell *silent* may return with the last good copy, so the shelf keeps it. A node that answers and has had *notice* will go in any case.

| Option | |
|---|---|
| Call no such holder free until the rollback has ended | It cured the seed. But a notice then waits for a slow rollback, which `a_notice_does_not_wait_for_a_move` forbids |
| Shelve the job only on its present holders | Reasoned only. It would lose the silent node's copy, which is why the older list is kept |
| Strike the warned nodes from the older list with `Snapshot::strike` | Reasoned only. That may end home's copy and drop holders at home which the present list, with more losses, has kept |
| **The plan names the warned nodes, and they are only removed from that list.** A silent one that returns and drains itself waits for the rollback's end | Chosen |

Reading that code showed a second gap. A notice that had waited for a move gave its node up if the move's own snapshot was whole without it, and did not ask about home's copy.
It now asks `dispensable`, as a drain does.

The first seed needed a notice, a long move and a failed rollback together. The simulator now asks, whenever a node is called free during a rollback, what the shelf would hold if that failed at once. So it finds `ShelveOnFreedHolders` with no failure.
