# A shared scratch file that two ranks wrote before a move silently comes apart

- Status: fixed
- Test: `tests/bugs/moves/a-shared-scratch-file-that-two-ranks-wrote-before-a-move-silently-comes-apart`
- Rank: 1 (model-labelled)
- Kind: lost data, and two holders of a lock, with status 0
- Takes: plain use. Home's nodes share `$TMPDIR`, ranks of two nodes write one file there, and the one that did not make it moves
- Promise: docs/moving.md ("all ranks there are checked against what they would have found had nobody moved")
- Shows: each rank's list lacks the other's later lines, and both get an exclusive `flock`.
- Cause: a record names one writer. The mover took the file as its own, the other kept it as its own, and a writer does not ask.
- Found by: a fixer (a model)

## The fix

As a rank leaves a shared disk, each file that it has written and whose record names another is marked as [forked](parted-neighbours-that-both-change-a-staged-file-each-read-their-own.md).
The mover learns that at its first use of the file, which now includes a lock.

- Cost: each open of such a file asks all nodes that have it, and waits through a cut. That includes an input that all ranks staged before the move, and was not measured beyond three nodes.
  If the disk is too full for the mark, the move is refused.
- Left, by reading: what is left of that other fix. A rank that a rollback takes off the disk sets no mark. Nor does the file's maker, so it misses what others write through descriptors that are open already.
