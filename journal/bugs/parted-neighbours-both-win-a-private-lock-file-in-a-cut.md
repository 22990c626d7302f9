# In a cut, parted neighbours both win a lock file whose name looks like mkstemp's

- Status: fixed
- Test: `tests/bugs/files/temporary/parted-neighbours-both-win-a-private-lock-file-in-a-cut`
- Rank: 1 (model-labelled)
- Found by: a fixer (a model), as the cost of [an earlier fix](a-cut-stops-a-home-rank-that-makes-a-temporary-file.md)
- Promise: a cut may cost time, and never gives a wrong answer
- Shows: a rank in a cloud held `$TMPDIR/archive.lock`, made with `O_EXCL` and mode 0600. The cloud was cut off, and the same call succeeded at home.
- Cause: such a call did without the nodes that were cut off, on the guess that its name was random.

## The fix

The guess is gone. A rank that has left [posts a notice](../temporary-files.md#notices) on its first node as it asks that about a new name. A rank that has been there from the start does without a node that is cut off only if no notice names the file.

- Cost: for any other rank, `mkstemp` waits while a former neighbour is cut off.
