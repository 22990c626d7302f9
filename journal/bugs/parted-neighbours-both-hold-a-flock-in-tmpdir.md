# Parted neighbours both hold a flock in $TMPDIR

- Status: open
- Test: `tests/bugs/moves/parted-neighbours-both-hold-a-flock-in-tmpdir`
- Rank: 2 (model-labelled)
- Kind: wrong answer (two holders of an exclusive lock)
- Takes: plain use, and a move
- Promise: V2; docs/moving.md ("all ranks there are checked against what they would have found had nobody moved")
- Shows: two ranks of one node take turns by `flock` on a lock file that the job script made in $TMPDIR, or on a directory there (`LOCK=.`; also `flock DIR COMMAND` on one that the ranks made). After one has moved, both hold LOCK_EX at once, with status 0. If the ranks made the lock file themselves, the move is refused, as it should be.
- Repeats: 3 of 3; the control (no move) is right.
- The tester's cause: (from the behaviour and the manual) a staged file follows as an equal copy, and a directory has a copy on each node. An open for reading passes, and nothing looks at `flock` on a temporary name.
- The tester's idea for a fix: while a rank's former neighbours are elsewhere, take a lock on a temporary file that it did not make for a write to it, so that the job stops by name, or settle it on the first node.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)
