# A shared scratch file that two ranks wrote before a move silently comes apart

- Status: open
- Test: `tests/bugs/moves/a-shared-scratch-file-that-two-ranks-wrote-before-a-move-silently-comes-apart`
- Rank: 1 (model-labelled)
- Kind: lost data, and two holders of a lock, with status 0
- Takes: plain use. Home's nodes share `$TMPDIR`, ranks of two nodes write one file there, and the one that did not make it moves
- Promise: docs/moving.md ("all ranks there are checked against what they would have found had nobody moved")
- Shows: each rank's list lacks the other's later lines, and both get an exclusive `flock`.
- Cause: a record names one writer. The mover took the file as its own, the other kept it as its own, and a writer does not ask.
- Found by: a fixer (a model)

## Why it is open

0bdefb1b fixed it: as a rank left a shared disk, each file that it had written and whose record named another was marked as forked.
That also caught every input that all ranks had staged, and stopped or stalled ordinary jobs. So it was [undone](parted-neighbours-that-both-change-a-staged-file-each-read-their-own.md#why-it-is-open).
