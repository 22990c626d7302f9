# A write through a staged hard link is unseen by a parted neighbour

- Status: fixed
- Test: `tests/bugs/files/temporary/a-write-through-a-staged-hard-link-is-unseen-by-a-parted-neighbour`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A resize never changes what a rank finds. Parted ranks of one host that share a written temporary file are stopped.
- Shows: a job script stages one file under two names in a node's own `$TMPDIR`. Rank 1 moves and rewrites it under one name. Rank 0 reads the old bytes under the other, and the job exits with 0.
- The tester's guess at the cause: claims are on names, and a write claims only the name that it used.
- The tester's idea for a fix: a staged file with several links stays behind, or a write claims all its names.
- Repeats: 3 of 3 runs at e9a7ae5d; the control is right.

The file had stayed behind, but an `open` that truncates was taken to need nothing of it. The job now [stops before such a write](../one-table-of-claims.md#what-names-do-not-show).
