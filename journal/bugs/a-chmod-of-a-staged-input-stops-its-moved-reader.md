# A `chmod` of a staged input stops the moved rank that has it open

- Status: fixed
- Test: `tests/bugs/files/temporary/a-chmod-of-a-staged-input-stops-its-moved-reader`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a fixer (a model)
- Promise: A job grows and shrinks with no change to how it is used.
- Shows: a script runs `chmod a-w` on a file in the first node's `$TMPDIR`. The job is stopped and kept, with the file's name.
- Cause: [the seal](../one-table-of-claims.md) holds the time of change.

## The fix

When an input's seal is broken, the keeper sends the digest of its copy. If the original has the same bytes and time of modification, the copy takes its permissions and the rank runs on.
[A call that names the file](a-moved-rank-finds-a-staged-files-old-mode.md) sees the new mode at once, and `fstat` within a second, like any outsider's change.

A first node never says what a private file of up to 4 KiB holds, so `chmod 600` of such a file still stops its reader.
