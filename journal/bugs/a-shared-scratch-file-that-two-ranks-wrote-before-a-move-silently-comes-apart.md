# A shared scratch file that two ranks wrote before a move silently comes apart

- Status: fixed
- Test: `tests/moves/sharing.txt`, "files that all wrote before the move"
- Rank: 1 (model-labelled)
- Kind: lost data, and two holders of a lock, with status 0
- Takes: plain use. Home's nodes share `$TMPDIR`, ranks of two nodes write one file there, and the one that did not make it moves
- Promise: The old manual's `moving.md` ("all ranks there are checked against what they would have found had nobody moved")
- Shows: each rank's list lacks the other's later lines, and both get an exclusive `flock`.
- Cause: a record names one writer. The mover took the file as its own, the other kept it as its own, and a writer does not ask.
- Found by: a fixer (a model)

## Why it stayed open

0bdefb1b fixed it: as a rank left a shared disk, each file that it had written and whose record named another was marked as forked.
That also caught every input that all ranks had staged, and stopped or stalled ordinary jobs. So it was [undone](parted-neighbours-that-both-change-a-staged-file-each-read-their-own.md#why-it-stayed-open).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
