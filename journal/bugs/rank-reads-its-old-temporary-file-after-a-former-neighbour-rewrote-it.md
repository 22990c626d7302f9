# A rank reads its own old version of a temporary file that a former neighbour has since rewritten

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a file that both rewrite"
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause. The old manual's `moving.md` says that the job stops if a rank uses a file that a rank which began on the same node has written, if that rank is now elsewhere with another version.
- The tester's cause: `check_sharing` in crates/state/temporary/src/guard/sharing.rs asks nobody when a call replaces a name that is absent here, nor when the rank itself wrote the file that is here. So each node keeps its own version, if the name is first made after the parting (read).
- The tester's idea for a fix: ask the kin's nodes when a rank first makes a name without O_EXCL, and stop it if one of them has written that name. Or tell those nodes of each name that is made.
- Shows: two ranks begin on one node, and rank 1 moves. Rank 0 writes $TMPDIR/state, then rank 1 rewrites it, then rank 0 reads it, with barriers between. Stock MPICH gives rank 1's text. Rank 0 gets its own, with status 0 and no warning.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

`check_sharing` chose which calls to ask about by what they were likely to mean. The rule is now that every use of a name asks, unless the file there is the rank's own; see
[the journal](../temporary-files.md#one-rule-for-asking). The second writer is stopped, by name, before it makes its file, so the first one's own file stays true.

- Cost: a round trip for each new temporary name, `mkstemp`'s too, while a former neighbour is on another node. It waits through a cut.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
