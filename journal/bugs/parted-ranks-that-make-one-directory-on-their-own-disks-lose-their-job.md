# Parted ranks that make one directory on their own disks lose their job

- Status: fixed
- Test: `tests/bugs/files/temporary/parted-ranks-that-make-one-directory-on-their-own-disks-lose-their-job`
- Rank: 3 (model-labelled)
- Group: own-directory
- Found by: a tester (a model)
- Promise: Where Causeway cannot know, it stops the job and keeps it.
- Shows: Two ranks of one host are on different nodes. Each runs `mkdir -p` on one new directory of its node's own disk. The second is stopped, and the job is not kept, though it has a fresh snapshot.
- Cause: [The node's list](../writes-to-a-nodes-own-disk.md#the-nodes-list) stops any use of a name that a former neighbour has made. That neighbour's `mkdir` cannot be undone, so no snapshot from before it may be resumed.
- Fix: The directory is made on each node that uses it, and [one of the racing calls wins](../writes-to-a-nodes-own-disk.md#directories).

## Why it was open

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Let a rank make the directory too | Two ranks would both win a lock that is a `mkdir`, with no error |
| Make it on the other nodes, so that their calls give `EEXIST` | Removals are not told, so such a lock would never be free again |
| Keep the job as it stands at the stop | The rank is inside a watched call, where no snapshot is taken |

A directory that is there already costs nothing, even if each rank writes its own file in it. Nor does one under `--files`, or a job with `--ranks-per-host 1`.
