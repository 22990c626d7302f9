# A lock directory in $TMPDIR does not order changes to the job's files

- Status: fixed
- Test: `tests/moves/sharing.txt`, "eight ranks contend for a lock directory"
- Rank: 2 (model-labelled)
- Kind: lost updates, status 0
- Takes: ranks of one node that take turns at a file of the job under a `mkdir` lock in `$TMPDIR`, with no message between, and a move that parts them
- Promise: V1, F2
- Shows: 30 turns count 21 to 23
- Repeats: 3 of 3; the control passes
- The tester's cause: (read) af5c4bf4 settles the last holder's changes and doubts the cache only for `Interest::Lock`. A won claim on a name does neither
- The tester's idea for a fix: treat a won `mkdir` or exclusive create of a name that a parted neighbour has had as `yields_lock` and `after_lock` treat a flock
- Regression: no, 3256a696 is wrong too
- Found by: the clients and files tester (a model)

## The fix

The cause was as read. A keeper now tells its agent of each temporary name that it removes. That agent answers other nodes about the name only once the changes before the removal are home (`temporary/removals.rs`). A keeper that wins a `mkdir`, or makes a name exclusively, after asking other nodes, has its node's cached answers put in doubt.

Not chosen: to settle before every answer, or in the remover's call. Every scratch file would then wait for the node's output to reach home.

A lock *file* that a rank finds taken on another node stops the job, as before.

The cost: a question to the node's own agent for each removal once a rank has come or gone. A parted rank's `mkdir` or `mkstemp` has the job's files checked again at their next use, as a message from another node does.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
