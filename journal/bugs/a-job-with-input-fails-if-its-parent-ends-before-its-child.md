# A job with standard input fails if its parent ends before its child

- Status: fixed
- Test: `tests/bugs/endings/a-job-with-input-fails-if-its-parent-ends-before-its-child`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model), in an unreleased fix
- Promise: A job whose ranks all finalise and exit with 0 succeeds.
- Shows: The job gives 1, and blames its input.
- Cause: A world that finishes early leaves in an epoch of its own, and the console took that for the leave of the reader.
- Fix: A reader has left only if the rest of the first world goes on.
