# A flock in $TMPDIR does not order parted ranks' changes to the job's files

- Status: open
- Test: `tests/bugs/moves/a-flock-in-tmpdir-does-not-order-changes-to-the-jobs-files`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: a move, and ranks of one node that guard a file in the job's directory by a lock in `$TMPDIR`
- Promise: docs/files.md (a change is seen by whoever "takes a lock that was dropped after it")
- Shows: the ranks hold the lock in turn, but the one in the cloud reads the count that it wrote itself last time. Counts are lost, with status 0.
- Cause: (read) [the keeper's lock](parted-neighbours-both-hold-a-flock-in-tmpdir.md) does not pass through the file service, so the node goes on trusting its cache for up to a second.
- Regression: no. Before, both held the lock at once.
- Found by: a fixer (a model), whose first test of that lock counted so

## Why it is open

No fix was tried. To try next: treat the answer about a lock as a message. The node that gives it would first wait for its writes, and the one that gets it would check its cache.
