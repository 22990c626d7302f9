# A flock in $TMPDIR does not order parted ranks' changes to the job's files

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a flock orders changes to the job's files"
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: a move, and ranks of one node that guard a file in the job's directory by a lock in `$TMPDIR`
- Promise: The old manual's `files.md` (a change is seen by whoever "takes a lock that was dropped after it")
- Shows: the ranks hold the lock in turn, but the one in the cloud reads the count that it wrote itself last time. Counts are lost, with status 0.
- Cause: (read) [the keeper's lock](parted-neighbours-both-hold-a-flock-in-tmpdir.md) does not pass through the file service, so the node goes on trusting its cache for up to a second.
- Regression: no. Before, both held the lock at once.
- Found by: a fixer (a model), whose first test of that lock counted so

## The fix

- Fix: An answer that lets a lock be taken counts as a message. The node that gives it first waits until its changes are home, and the one that gets it doubts its cache once the lock is taken.
- Not kept: Doubting at each such answer. Waiters on the holder's own node get one every 20 ms, and `parted_ranks_take_turns_by_a_lock_on_a_temporary_name` timed out.
- Cost: Such a lock may wait a round trip more, and the node's next use of a job's file takes one.
- Left: (read) stores to a shared mapping that stays mapped are not written back by such a lock.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
