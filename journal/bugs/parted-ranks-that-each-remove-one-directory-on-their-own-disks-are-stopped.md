# Parted ranks that each remove one directory on their own disks are stopped

- Status: open
- Test: `tests/bugs/files/temporary/parted-ranks-that-each-remove-one-directory-on-their-own-disks-are-stopped`
- Rank: 3 (model-labelled)
- Group: own-directory
- Found by: a tester (a model)
- Promise: An ordinary job needs no option to be resized.
- Shows: Each rank makes sure of a spill directory on its node's own disk, and tries to remove it at the end. The second `rmdir` is stopped, and the job is kept. The release before gave 0. So it is with a staged file that each removes.
- Cause: A removal is told to the host's other nodes [as a write](../writes-to-a-nodes-own-disk.md#directories), and any later use of that name there is stopped.

## Why it is open

To let the second call through gives two ranks a success that one disk gives to one, and some programs claim work by a removal. A right answer needs a notice of its own and a winner, as `mkdir` has,
and a keeper that removes its node's copy, which another job may be using. The model has no removals.

The shortest rule that was found has three sentences: a removal is told as such; of the nodes that race to remove one name the lowest wins; every other node removes its own copy before its next use of the name, or treats it as absent.
It was not built, since the third is unsound. `rmdir` succeeds only if the directory is empty on all nodes, which no node knows, and to remove a copy destroys a file that another job on that node may have staged.
A name that is then made again needs an order among notices, which the lists do not have.
