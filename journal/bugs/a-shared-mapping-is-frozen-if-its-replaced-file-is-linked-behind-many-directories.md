# A move freezes a shared mapping, if its replaced file is linked behind many directories

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-shared-mapping-is-frozen-if-its-replaced-file-is-linked-behind-many-directories`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a fixer (a model), from a known limit
- Promise: Read-only shared mappings go on showing their files.
- Shows: The mapping misses a write, with status 0. It takes a closed descriptor, a link that 2 s of searching do not reach, a new file under the old name, a move and a later write through the link.
- Cause: The search ends after 2 s if the old name is taken again, and the image then holds the bytes. So does the search for a temporary file (read).
- Fix: No search gives up, and home makes it for a mount. See [the design](../the-name-of-a-mapped-file.md).
