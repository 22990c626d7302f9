# A late rollback of a temporary directory stops a rank for its own file

- Status: fixed
- Test: `tests/bugs/files/temporary/a-late-rollback-of-a-temporary-directory-stops-a-rank-for-its-own-file`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a model, reading the code for [the same gap in deliveries](a-resumed-rank-is-stopped-for-a-temporary-directory-that-it-has-removed.md)
- Promise: A job runs on after a rollback, and may use a node that has come back.
- Shows: A rank makes a temporary directory after the snapshot, and its first node is lost and comes back. The replay writes a file of that name on another node. When another rank moves to the first node, the job is stopped: "another process has changed or removed" the file.
- Cause: A node takes an abandoned timeline's names back only when it next gets a rank. [The fix for files](a-late-rollback-on-its-first-node-stops-a-rank-for-its-own-temporary-file.md) left directories out.
- Repeats: The script shows it at 54a9007f, and its control is right.

## The fix

A rollback also marks each directory that it removes as unsealed.
