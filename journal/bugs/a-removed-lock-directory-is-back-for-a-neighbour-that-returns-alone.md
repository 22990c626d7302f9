# A removed lock directory is back for a neighbour that returns alone

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a lock directory that was dropped in a cloud"
- Rank: 2 (model-labelled)
- Kind: wrong answer, and a hang for a program that waits for the lock
- Takes: plain use, and moves
- Promise: V2; the old manual's `moving.md` ("What the rank later deletes goes there when a former neighbour uses or lists it"; "`rmdir` removes the directory on all their nodes"). journal/a-directory-of-parted-ranks.md admits it, but no script or known issue does.
- Shows: two ranks of a node go to a cloud while the first holds a `mkdir` lock in $TMPDIR. It removes the directory there. The second comes home alone, lists the directory, and its `mkdir` fails with EEXIST, though nobody holds the lock. The status is 0. A cloud node that a rank has left keeps such a copy in the same way. A removed file does not come back.
- Repeats: 3 of 3; the control (the second stays in the cloud) is right.
- The tester's cause: (from that journal page) `rmdir` reaches only the nodes that those ranks are on, and only the rank that left a copy removes it when it returns.
- The tester's idea for a fix: sweep a directory as a file is swept, when the rank that left it no longer has it.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

## The fix

The tester's cause was right. For a directory that came with an image, the keeper also asks the ranks' first node, and removes the copy there. The rank's ticket admits it if the job has left that node.

Sweeping the copy later, from what a node lacks, is [the design that failed](../a-directory-of-parted-ranks.md#the-first-design-which-failed).

- Cost: removing or renaming such a directory takes up to three round trips to the first node, and waits through a cut.
- Left: a copy on any other node that all those ranks have left.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
