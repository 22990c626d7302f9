# A move freezes a shared mapping, if its replaced file is linked behind many directories

- Status: open
- Test: `tests/bugs/moves/a-shared-mapping-is-frozen-if-its-replaced-file-is-linked-behind-many-directories`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a fixer (a model), from a known limit
- Promise: Read-only shared mappings go on showing their files.
- Shows: The mapping misses a write, with status 0. It takes a closed descriptor, a link that 2 s of searching do not reach, a new file under the old name, a move and a later write through the link.
- Cause: The search ends after 2 s if the old name is taken again, and the image then holds the bytes. So does the search for a temporary file (read).

## Why it is open

A refusal until the search had ended was built, and the same steps with a removal pass by it. But nothing tells this link from one in an archive, so it
[kept a rank in its cloud](a-replaced-mapped-input-with-another-link-keeps-a-rank-in-its-cloud.md), with no snapshots, after an everyday replacement of an input.
Home could make the search for a cloud, with no round trips. That needs a new request, and was not built.
