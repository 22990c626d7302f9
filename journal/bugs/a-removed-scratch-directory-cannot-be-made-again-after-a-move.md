# A rank cannot make the scratch directory that it has just removed, once a neighbour has moved

- Status: fixed
- Test: `tests/moves/sharing.txt`, "one rank clears the tree, and makes it again"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause.
- The tester's cause: the mover's node has a copy of the directory, which counts as the mover's own and outlives the removal. Since fbdac31 `mkdir` asks that node, and `make_directory` in crates/state/temporary/src/guard/sharing.rs puts the directory back just before the call (read).
- The tester's idea for a fix: record a directory's removal at the nodes of the former neighbours, so that their empty copies no longer count.
- Shows: rank 0 makes $TMPDIR/work, and both ranks use it. Rank 1 moves, and both remove their files. Rank 0's `rm -r work && mkdir work` then fails with EEXIST, with status 0 and no word from `run`. A program that checks its `mkdir` aborts. Likewise, a lock directory that rank 0 made and the moved rank 1 removes stays taken for both, and a listing shows the removed directory.
- Repeats: 3 of 3 runs at 004ef4a; the control is right.
- Regression: yes. The build before (f683c38) and the release 4d4e689 are right.

## The fix

The cause was as the tester read it. `rmdir`, and the renaming of a directory, remove its copies on the former neighbours' nodes. See [the journal](../a-directory-of-parted-ranks.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
