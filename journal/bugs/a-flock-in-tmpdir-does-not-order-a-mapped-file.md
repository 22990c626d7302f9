# A flock in $TMPDIR does not order a mapped file

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a flock orders a mapped file"
- Rank: 2 (model-labelled)
- Kind: lost updates, status 0
- Takes: parted ranks that read a file of the job through a shared mapping, under a `flock` in `$TMPDIR`
- Promise: V1, F2; the old manual's `moving.md`: such a lock "also orders writes to the job's files"
- Shows: 100 turns count 61 to 63. With stores through the mapping the job is stopped, and told to "take a file lock". Both are right with the lock in the job's directory
- Repeats: 3 of 3; the control passes
- The tester's cause: (read) `Request::DoubtFiles` (af5c4bf4) only calls `fence.doubt()`, and the lock returns before mapped pages are refreshed
- The tester's idea for a fix: answer `DoubtFiles` only once mappings are refreshed, as for a lock on a served file
- Regression: no, 3256a696 is wrong too; the fix is incomplete
- Found by: the clients and files tester (a model)

## The fix

The cause was as read, and the other half was missing too: the last holder's node did not write its stores back. Both agents now refresh the node's mappings, as a rank does at a message: one before it yields the lock, and the other before the call returns. The same script with stores through the mapping counts right too.

The cost: on a node that has shared mappings of the job's files, each such lock drops their pages.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
