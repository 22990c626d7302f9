# A rank from another node removes a scratch directory that its new neighbour still needs

- Status: fixed
- Test: `tests/moves/sharing.txt`, "hosts that meet each have their own names"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause. The old manual's `moving.md` says that all ranks of a node are checked against what they would have found had nobody moved.
- The tester's cause: two directories of one name become one in a meeting, and `before_change` in crates/state/temporary/src/guard.rs leaves directories out of its test for strangers (read).
- The tester's idea for a fix: record each origin that has a directory. When one removes or renames it, stop the job, or make it again for the others at their next use.
- Shows: two ranks on two nodes each make $TMPDIR/work, and are moved to one node. Rank 0 uses its directory and removes it. Rank 1 then cannot create its file ("Directory nonexistent"), and its record is missing, with status 0 and no word from `run`.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

The cause was as the tester read it. A directory is removed only for the last origin that has it, and is absent for the others. Renaming one that a stranger has too stops the job. See [the journal](../temporary-files.md#directories-after-a-meeting).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
