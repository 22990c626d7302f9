# A directory of parted ranks

This was replaced by [one table of claims](one-table-of-claims.md).

Ranks that began on one node share its temporary directories. After a move, a directory that they share has a copy on each node where one of them uses it. Programs make such a directory
with `mkdir -p`, use it as a lock, and leave its removal to the last one out.

## The first design, which failed

A copy belonged to the rank that had the original, and went when a question showed that that rank no longer had it. Nobody was told of a removal. My test took five turns at a lock with two ranks, and passed.
A tester (a model) took a hundred with eight, and found in twenty minutes that

- two nodes could each hold a copy that kept the other's alive, so the lock was never free;
- a claim was taken to be over wherever a directory stood, so two ranks held the lock;
- an `rmdir` that should have failed took a directory from a rank that was using it;
- a copy brought back the directory that its maker had just removed.

All four come of learning about a removal later, from what is missing.

## The design

| Way | Why not |
|---|---|
| Leave directories alone, as before | Both ranks win `mkdir lock`, with status 0 |
| Keep each directory on the first node | That node may be switched off |
| **It exists while any copy does, and `rmdir` removes them all** | Chosen |

A directory is made, copied and removed under a claim on its name, which here also excludes the keepers of the same node. The keeper makes the call itself, with the caller's mode and umask, and
withdraws the claim afterwards. A `mkdir` that finds the name taken claims nothing, or the ranks that spin on a lock would starve its holder's `rmdir`. `unlink` of a former neighbour's file goes to that rank's node likewise.

A removal waits while one of those ranks is being copied, since the image may already hold the name. In 147 moves of four ranks that contended for a lock, with a snapshot every 3 s, no two held it at once and none waited for good.

## Costs and what is left

- With a former neighbour elsewhere, `mkdir` takes two round trips, and `rmdir` one, or three if there are copies. A rank on its first node pays none for a name that it reuses and no other has.
- A removal that crosses a snapshot, or a move of the remover itself, may be missing from another rank's image. The name then comes back with that image.
- A node that none of those ranks is on keeps its copies, unless they began there. A rank that arrives there, and did not leave them itself, finds them.
