# A moved rank that lists $TMPDIR is killed if a former neighbour has a directory there

- Status: fixed
- Test: `tests/moves/sharing.txt`, "each finds its own files by a pattern"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A running job grows and shrinks with no change to its code. The old manual's `moving.md` says that `rm $TMPDIR/rank0.*` works after a move.
- The tester's cause: `has_all_in` in crates/state/temporary/src/left_behind.rs excuses only `Kind::NeighboursFile`. The census counts a neighbour's directory as `Kind::Directory`, like a staged one (read).
- The tester's idea for a fix: mark the directories that ranks have made in the census too, and let the keeper add them to the listing as it does files.
- Shows: each rank makes $TMPDIR/rankN.work, rank 1 moves, and each runs `rm -r $TMPDIR/rankN.*`. Rank 1 is killed: "it listed .../scratch, part of which stayed on a node that it has left". One `mktemp -d` by a neighbour is enough. This is removing-its-own-scratch-files-by-pattern-kills-a-rank-that-never-moved by another road; with plain files it passes.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

The cause was as the tester read it, and had a second part: a directory that was made before the watch got no record, so its node took it for staged and withheld its name. The census now says of each name
whether a rank has written it, and `Journal::adopt` records directories too.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
