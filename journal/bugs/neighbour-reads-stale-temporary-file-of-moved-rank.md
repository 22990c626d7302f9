# A rank that stays reads the outdated copy of a temporary file that its moved neighbour has since rewritten

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a file that a mover rewrites and its neighbour reads"
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (one rank of a node keeps a file in $TMPDIR, another first reads it later; the writer moves)
- Promise: V2, V1, V14 (X23 excepts only files that look absent)
- Shows: rank 0 saves step 2, and after a barrier rank 1, with the same host name, should read 2, or the job should stop by name. It reads step 1; status 0, no warning.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/daemons/agent/src/job/copying/ties.rs:101-108 ties ranks only if both have used the file already. The old version stays under its name (V15), and only a rank that has moved gets a list of names that stop it (crates/state/temporary/src/guard.rs:196) (read).
- The tester's idea for a fix: tell the keepers of the ranks that stay which written files have left with a member, and stop one that then uses such a name.
- Found by: the moves tester (a model)

## The fix

- Cause: As the tester read it: only a rank that had moved was guarded.
- Fix: The ranks that stay are watched from the move on. One that uses a file whose writer has gone asks the writer's node, and is stopped by name unless that has the same version. See [the design](../temporary-files.md#partings-and-meetings).
- Cost: A round trip for each such use.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
