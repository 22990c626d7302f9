# A lock directory in $TMPDIR is never free again once the ranks that share it have parted

- Status: fixed
- Test: `tests/bugs/files/temporary/a-lock-in-tmpdir-is-never-free-again-after-neighbours-part`, and in `tests/moves/sharing.txt` "eight ranks contend for a lock directory"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause. No hang outlasts a fault.
- The tester's cause: since fbdac31 a loser of `mkdir` gets a copy of the directory in the winner's name, and `sweep` in crates/state/temporary/src/guard/leftovers.rs removes it only when the winner's node has nothing under that name. Probably each node ends up with a copy that is owned by a rank of the other, and each copy keeps the other alive (read, not proved).
- The tester's idea for a fix: in `with_member`, count a directory only if it is that member's own there. Or give the loser EEXIST and make no copy.
- Shows: eight ranks loop on `mkdir $TMPDIR/lock`, hold it for 20 ms and remove it. After four have moved, all spin on a lock that nobody holds, within six steps. The program gives up after 20 s; a real one hangs for good. It also shows with four ranks of which one has moved. turns.c is the same as in parted-neighbours-that-contend-for-a-lock-both-hold-it.
- Repeats: 4 of 5 runs at 004ef4a, since it is a race; the control is right.
- Regression: yes, as a hang. The build before (f683c38) and the release 4d4e689 finish, but their lock excludes nobody on the other node.

## The fix

A copy that belonged to another rank, and went when that rank's had, was the wrong design, and is deleted. The loser of a `mkdir` gets `EEXIST` and no copy, and `rmdir` removes every copy before it returns. See [the journal](../a-directory-of-parted-ranks.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
