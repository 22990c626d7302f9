# A move freezes a shared mapping, if its file's new name lies behind many directories

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-shared-mapping-is-frozen-if-its-files-new-name-lies-behind-many-directories`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a fixer (a model), as the limit of [a fix](a-replaced-mapped-input-keeps-a-rank-in-its-cloud-if-the-job-has-many-directories.md)
- Promise: Read-only shared mappings go on showing their files.
- Shows: The mapping misses a write, with status 0. It takes a closed descriptor, a new name that 2 s of searching do not reach, a move and a later write to the file.
- Cause: Nothing tells the rank such a file from a deleted one, so its image holds the bytes.

## The fix

When the 2 s are up, a rank in a cloud asks its mount, and home looks at the file that it holds open for the mapping.

| Home finds | The rank |
|---|---|
| No link | Copies the bytes, as before |
| The new name, which its kernel knows after a rename on the console's host | Maps the file under that name |
| [A link, but no name](a-shared-mapping-is-frozen-if-its-file-is-linked-behind-many-directories.md) | Refuses this copy, and searches on at the next |

Refusing every copy until the search had ended was tried earlier. It kept a rank in its cloud, with no snapshots, whenever a user replaced a mapped input of a job with many directories.

[A rank at home](a-home-ranks-shared-mapping-is-frozen-if-its-file-is-linked-behind-many-directories.md) has no mount to ask, and is refused too. [A replaced file](a-shared-mapping-is-frozen-if-its-replaced-file-is-linked-behind-many-directories.md) refuses nothing.
