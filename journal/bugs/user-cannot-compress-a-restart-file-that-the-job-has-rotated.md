# The user's gzip refuses a restart file that the job has rotated since a snapshot

- Status: open
- Test: `tests/bugs/rollback/user-cannot-compress-a-restart-file-that-the-job-has-rotated`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A job grows and shrinks with no change to how it is used. docs/undo.md admits that other processes see the journal's links, but a documented difference is not a fix.
- The tester's cause: the journal keeps a renamed file by a hard link (crates/state/undo), until no snapshot needs it. For home's copy that can be an hour. The link is hidden from ranks alone.
- The tester's idea for a fix: a rename loses no data, so record the two names, and make the link only if the file is later removed or replaced.
- Shows: during a burst a rank runs `mv restart restart.1` and writes a new restart. The user's `gzip restart.1` says "has 1 other link -- file ignored", and compresses nothing. No fault is needed.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## Still open

No fix has been tried. Without the link, this very `gzip` would take away the only copy of a file that a rollback needs, so the job would have no protection until the next snapshot, and none against the loss of a cloud until home's copy is refreshed.
A copy in place of the link, shared by reflink where the disk can, would keep both.
