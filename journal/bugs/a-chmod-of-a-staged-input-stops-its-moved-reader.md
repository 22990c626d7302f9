# A `chmod` of a staged input stops the moved rank that has it open

- Status: open
- Test: `tests/bugs/moves/a-chmod-of-a-staged-input-stops-its-moved-reader`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a fixer (a model)
- Promise: A job grows and shrinks with no change to how it is used.
- Shows: a script runs `chmod a-w` on a file in the first node's `$TMPDIR`. The job is stopped and kept, with the file's name.
- Cause: [the seal](../one-table-of-claims.md) holds the time of change.

## Why it is open

Equal digests would excuse the bytes, and the copy could get the new mode. That was not built. The keeper learns of the change up to a second late, and a rank that has meanwhile asked for the mode, or opened the file for
writing, has had another answer than at home. To excuse the `chmod`, it must first record those calls for each copy.
