# Parted neighbours both hold a record lock in $TMPDIR

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a record lock on a staged file"
- Rank: 2 (model-labelled)
- Kind: no mutual exclusion, lost updates, status 0
- Takes: a lock file that the job script made in `$TMPDIR`, `lockf` or `fcntl` on it, and a move that parts the ranks
- Promise: V1, V2, F5
- Shows: both ranks hold the exclusive lock, with no word. Four ranks that counted under it reached 25 of 48
- Repeats: 3 of 3; the control passes
- The tester's cause: `guard/locking.rs` covers only `flock`. The page of the flock bug names record locks as left, by reading; there is no script, and neither the manual nor the known issues say so
- The tester's idea for a fix: stop the job, naming the file, at a record lock on a temporary file of which a parted neighbour has a copy
- Regression: no, 3256a696 is wrong too
- Found by: the clients and files tester (a model)

## Why it stayed open

No fix was built. These were weighed, by reading:

- As for `flock`. The keeper takes that lock through a copy of the caller's descriptor. A record lock belongs to its process, so only the rank can take it.
- To stop the job at any record lock on a file of which a neighbour has a copy. That would stop ranks that only read a staged SQLite database.
- To let the keeper wait until no other node has those bytes locked. All the rank's other file calls, and so its snapshots, would wait too.

A fix must hold the call in another thread, ask the other nodes about its bytes under a claim, and keep the claim until the kernel has given the lock. It must also find deadlocks between nodes.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
