# Ranks that a move brings onto one node share one lock in $TMPDIR, and one skips its work

- Status: fixed
- Test: `tests/moves/sharing.txt`, "hosts that meet each have their own names"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause. The old manual's `moving.md` says that all ranks of a node are checked against what they would have found had nobody moved.
- The tester's cause: `check_sharing` in crates/state/temporary/src/guard/sharing.rs looks for a stranger's record only if the name is not a directory (read).
- The tester's idea for a fix: stop a rank whose `mkdir` meets a directory that a stranger has made, or let it succeed once for each origin. `mkdir -p` must still pass.
- Shows: each node's leader is whoever makes $TMPDIR/lock, and it appends that node's record. Two ranks begin on two nodes and are moved to one, as a shrink does. The second gets EEXIST, and its record is missing, with status 0 and no warning.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

The cause was as the tester read it. `mkdir` succeeds once for each origin, also when two try at the same moment. See [the journal](../temporary-files.md#directories-after-a-meeting).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
