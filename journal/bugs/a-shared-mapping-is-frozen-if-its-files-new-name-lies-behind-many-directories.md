# A move freezes a shared mapping, if its file's new name lies behind many directories

- Status: open
- Test: `tests/bugs/moves/a-shared-mapping-is-frozen-if-its-files-new-name-lies-behind-many-directories`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a fixer (a model), as the limit of [a fix](a-replaced-mapped-input-keeps-a-rank-in-its-cloud-if-the-job-has-many-directories.md)
- Promise: Read-only shared mappings go on showing their files.
- Shows: The mapping misses a write, with status 0. It takes a closed descriptor, a new name that 2 s of searching do not reach, a move and a later write to the file.
- Cause: Nothing tells the rank such a file from a deleted one, so its image holds the bytes.

## Why it is open

Refusing the copy until the search had ended was tried. It kept a rank in its cloud, with no snapshots, whenever a user replaced a mapped input of a job with many directories.
Home could tell a cloud how many links the file has, and only a file with some would then refuse the copy. That was not built.
