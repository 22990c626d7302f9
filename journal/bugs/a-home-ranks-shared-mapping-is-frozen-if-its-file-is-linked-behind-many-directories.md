# A move freezes a home rank's shared mapping, if its file is linked behind many directories

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-home-ranks-shared-mapping-is-frozen-if-its-file-is-linked-behind-many-directories`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a fixer (a model), from a known limit
- Promise: Read-only shared mappings go on showing their files.
- Shows: After `ln`, `rm` and a move, the mapping misses a write, with status 0.
- Cause: A home rank has no mount to ask, so after 2 s of searching the file counted as deleted.
- Fix: The copy is refused, and the search goes on at the next. That does not hold for [a replaced or temporary file](a-shared-mapping-is-frozen-if-its-replaced-file-is-linked-behind-many-directories.md).
- Cost: A home rank whose mapped file was simply removed also waits for the whole search, once, and the job has no new snapshot meanwhile. The script's tree took two refusals.
