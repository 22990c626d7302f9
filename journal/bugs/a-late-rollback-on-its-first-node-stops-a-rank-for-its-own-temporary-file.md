# A late rollback on its first node stops a rank for its own temporary file

- Status: fixed
- Test: `tests/bugs/files/temporary/a-late-rollback-on-its-first-node-stops-a-rank-for-its-own-temporary-file`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model), in random runs
- Promise: A job runs on after a rollback, and may use a node that has come back.
- Shows: A rank's first node is lost or abandoned, and comes back. When another rank moves there, the job is stopped: "another process has changed or removed" the first rank's own temporary file.
- Cause: A node takes an abandoned timeline's files back only when it next gets a rank. The replay had by then replaced the file on another node, and had noted the old one's seal, so it took the removal for a script's.

## The fix

A rollback marks each file of the job's that it removes as unsealed, up to the latest attempt. A file that another process makes under that name still stops the rank.
