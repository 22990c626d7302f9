# A move freezes a shared mapping, if its file is linked behind many directories

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-shared-mapping-is-frozen-if-its-file-is-linked-behind-many-directories`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a fixer (a model), as a second way to [a known bug](a-shared-mapping-is-frozen-if-its-files-new-name-lies-behind-many-directories.md)
- Promise: Read-only shared mappings go on showing their files.
- Shows: After `ln`, `rm` and a move out of a cloud, the mapping misses a write, with status 0.
- Cause: The search for the new name ended after 2 s, and the file then counted as deleted.
- Fix: If home says that the file has a link, the copy is refused, and the search goes on at the next.
- Cost: With 40 directories and a round trip of 60 ms, five moves were refused before one passed. A removed input with a hard link outside the job's directories waits for the whole search too, once.
