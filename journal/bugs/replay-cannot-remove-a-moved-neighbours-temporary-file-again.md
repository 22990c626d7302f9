# A replay cannot remove a moved neighbour's temporary file again

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a replay removes a mover's file again"
- Rank: 2 (model-labelled)
- Kind: a silent wrong answer
- Takes: home nodes that share `$TMPDIR`, a move, one rank that removes another's file, and a lost node
- Promise: a rollback does not change the result; `unlink` removes a parted rank's file there as well (the old manual's `moving.md`)
- Shows: rank 1 writes a file and moves to a cloud. After a snapshot rank 0 runs `rm -f` on it, and a third node is lost. After the replay the file is gone for rank 0 and still there for rank 1, with status 0. A plain `rm` or `rm -r` fails with ENOENT in the replay, while `ls` shows the name. It is right if both began on one node, or if the rollback brings rank 1 home.
- Repeats: 2 of 2, and in two other forms; the control passes
- The tester's cause: by reading. The record of the copy that the mover left on the shared disk is all that names it as a writer (`Journal::writers`). The first removal erases that. The rollback puts the cloud's copy back and posts no notice, so nobody asks that node.
- The tester's idea for a fix: post a notice for the writer before such a record is erased, as `uses_twin` does, both in a keeper's own removal and in `remove_for`.
- Regression: no, the last landed code gives the same answer
- Found by: the review tester of dc1cbc21 and 03d27dbb (a model)

## A fix that is not whole

- Cause: as the tester read it.
- Fix: the shared disk gets a notice for the absent writer before the file that it has left is removed or replaced: by a keeper's call, for another node, or because the writer has deleted its own.
- Not chosen: notices for all of a mover's files as it leaves. That would lengthen the stop, and miss a rank that a rollback has moved.
- Cost: two empty files in the job's store for each such name. On a full disk a removal runs without its notice.
- Unexplained: with the fix, the script has shown the old answer once in 223 runs, on a loaded machine. The search for its cause found [another bug](a-replay-misses-the-temporary-file-of-a-neighbour-that-resumes-later.md), but there both ranks see the file, and here rank 0 waits for rank 1 first.
- It then showed again, in a run of all scripts on 27ef211e, which has that other fix. So the bug is open, though its script is nearly always right. A missing notice on the shared disk would give this answer.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
