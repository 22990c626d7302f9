# A former neighbour's rmdir, which should fail, takes away a scratch directory that is in use

- Status: fixed
- Test: `tests/moves/sharing.txt`, "the last one out removes the directory"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause.
- The tester's cause: `lists` in crates/state/temporary/src/guard/sharing.rs asks about a directory's content before a removal only if it is filled here. So `rmdir` succeeds though a former neighbour has files in it. Since fbdac31, `sweep` then removes the neighbour's directory too, as soon as that is empty (read).
- The tester's idea for a fix: ask for the listing before each removal of a directory, and give ENOTEMPTY if a former neighbour has a name in it.
- Shows: both ranks run `mkdir -p $TMPDIR/work` and keep a file there. Rank 0 finishes, removes its file and tries `rmdir`, which fails under stock MPICH. Here it succeeds. Rank 1 removes its file to begin the next, and its directory has gone. Its result is missing, with status 0 and no word from `run`. It is the same if the directory was made before the move and the mover leaves first.
- Repeats: 3 of 3 runs at 004ef4a; the control is right.
- Regression: yes. The build before (f683c38) and the release 4d4e689 are right. On f683c38 the `rmdir` succeeds too, but rank 1 keeps its directory.

## The fix

The cause was as the tester read it. `rmdir` lists the copies on the former neighbours' nodes, and fails with `ENOTEMPTY` if any holds a name of theirs. See [the journal](../a-directory-of-parted-ranks.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
