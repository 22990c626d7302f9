# Later jobs push a shelved job's program out of a node's store

- Status: fixed
- Test: `tests/bugs/recovery/kept/later-jobs-push-a-shelved-jobs-program-out-of-the-store`
- Rank: 2 (model-labelled)
- Group: program-store
- Found by: a fixer (a model), by reading
- Promise: A job that cannot go on keeps its safe snapshot on its nodes for 72 hours.
- Shows: A job is shelved, and other jobs bring its nodes over 16 GiB of programs. `resume` then fails with "cannot get the image of m1: early eof". A sparse file stands for those programs.
- Cause: An image names the files that it maps, and they lie in the node's store, which dropped its oldest whatever needed them. A running job's snapshot could lose its files so too, and a kept job's directory was pruned by the same code (both read).
- Fix: A node spares every file that a label on its disk names, and drops nothing if it cannot read the labels. Age counts from a file's last use, so that an image on its way keeps the files that it has just found. A directory's store drops nothing.
- Cost: The store can exceed 16 GiB by what its images need. Each look for a file sets a time.

| Option | Verdict |
|---|---|
| Link the files into the shelf | It leaves a running job's snapshot exposed, and changes what a shelf holds |
| Drop nothing that was used in the last 72 hours | A mapped file that changes before each snapshot would fill the disk |
| Read the labels when something has to go | Chosen. It keeps no state, so it holds after a restart and for an older release's shelves |

An image that has no label yet can still lose a file, if 16 GiB of others arrive while it does (read).
