# A link that a rollback sets aside still counts on a temporary file

- Status: open
- Test: `tests/bugs/rollback/a-set-aside-link-counts-on-a-temporary-file`
- Rank: 2 (model-labelled)
- Found by: the independent checker (a model)
- Promise: after a rollback a rank's files are those of the snapshot.
- Shows: after a snapshot a rank removes a temporary file, and gives its name to a hard link to another. If the rank is then rolled back on the same node, that file's `st_nlink` is one too high. Later snapshots and moves are refused, since it "has a hard link that cannot follow it".
- The tester's cause, not checked: the undone name is renamed into `.causeway-job-*/undone`, where it remains a link to the file that is restored in place.
- Repeats: 2 of 2 runs of the script's case, and 4 jobs of [the independent check](../the-last-independent-check.md); the control is right.
