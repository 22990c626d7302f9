# A listing shows temporary files that a moved neighbour has since removed or renamed

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a listing after each has renamed its marker"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause. The old manual's `moving.md` says that all ranks of a node are checked against what they would have found had nobody moved.
- The tester's cause: `inquire` in crates/state/temporary/src/guard/sharing.rs adds the names that are missing here, and never takes out the copies that a mover left and has since removed (read). `rmdir` does not know of them either.
- The tester's idea for a fix: leave out of the listing each name whose writer is elsewhere and no longer has it, and let a removal of the directory clear such copies.
- Shows: each rank renames busy.RANK to done.RANK in $TMPDIR after rank 1 has moved. Rank 0 lists busy.1, done.0 and done.1, with status 0, so a rank that counts or waits for markers is wrong or waits for good. By the same cause, after each rank has removed its own file, rank 0's `rmdir` of their directory fails with ENOTEMPTY, and its `rm -f $TMPDIR/*` kills the job.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

The cause was as the tester read it. Before a listing, an `rmdir` or a use of the name, the keeper removes each copy that a mover left and no longer has (crates/state/temporary/src/guard/leftovers.rs).
Hiding them from the listing alone would have left `rmdir` failing. A copy goes only if it is the very file that the journal names, and the mover's node has told of the whole directory.

- Other test: `a_directory_can_be_removed_once_a_former_neighbour_has_removed_its_files`.
- Left: a listing of a common directory, such as `/tmp` itself, is not asked about.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
