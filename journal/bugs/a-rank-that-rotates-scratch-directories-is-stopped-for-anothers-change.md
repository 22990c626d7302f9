# A rank that rotates its scratch directories is stopped for another process's change, though there was none

- Status: fixed
- Test: `tests/bugs/files/temporary/a-rank-that-rotates-scratch-directories-is-stopped-for-anothers-change`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: The temporary files and directories that a rank has made follow it (the old manual's `moving.md`).
- Shows: After a move and a resumption away from its first node, `rm -rf E; mv D E; mkdir D` stops the job, since "another process has changed or removed" `E`. The job is kept. The sequence came from random steps, and is not the shortest.
- Cause: Not traced. The guard holds an own name that is not a directory now against its original, so perhaps also a directory that the rank has just removed (read).
- Repeats: 3 of 3 on the second build of this round of fixes; the control is right.

## The fix

The suspension delivered `E/a` to the first node, which changed the time of the directory `E` there and so broke its seal. While `E` was absent on the rank's node it was held against that seal, as a file is.
A directory that the first node's journal knows as the job's own now counts as unchanged. Each name in it has a seal of its own.
