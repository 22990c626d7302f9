# Clearing the node's scratch directory at the end kills a job in which a rank has moved

- Status: fixed
- Test: `tests/moves/sharing.txt`, "one rank clears the tree, and makes it again"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A running job grows and shrinks with no change to its code, and a moved job ends with the bits of an undisturbed run.
- The tester's cause: since fbdac31, `inquire` in crates/state/temporary/src/guard/sharing.rs stops a rank that removes or replaces a file whose writer is elsewhere, even if both copies are equal and nobody uses the file again (read). The old manual's `moving.md` states it.
- The tester's idea for a fix: let the removal run, and record it at the writer's node. Remove the file there too, or stop the writer if it uses the name again.
- Shows: each rank keeps its files in $TMPDIR/work/RANK. After the last barrier rank 0, which never moved, runs `rm -rf $TMPDIR/work`. It is killed and the job ends with 137, with all its work done. Nothing warns at the move. The stop has a cause, so no answer is wrong.
By the same change, a job is now killed if each rank fills a cache with equal bytes after a move (`echo same >c.RANK; mv c.RANK c`). That was right on f683c38 too.
- Repeats: 3 of 3 runs at 004ef4a; the control is right.
- Regression: yes. The build before (f683c38) and the release 4d4e689 are right.

## The fix

`unlink` removes the writer's file too, on the writer's node (crates/state/temporary/src/removal.rs). That is what it would do at home, also for a descriptor that is open.

- Left: replacing a former neighbour's file still stops the job, unless [the bytes are equal](parted-neighbours-that-fill-one-cache-with-equal-bytes-stop-the-job.md). `rm` also still stops at a file that is only on the other node, since it looks first.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
