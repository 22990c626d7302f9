# A rank that comes and goes cannot return to the next day's staged input

- Status: open
- Test: `tests/bugs/files/temporary/a-rank-that-comes-and-goes-reads-each-days-staged-input`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a fixer (a model), as a longer form of [a known bug](replacing-a-finished-input-bars-its-reader-from-its-first-node.md)
- Promise: A staged input is free once the rank has closed it.
- Shows: The move home is refused after a script has overwritten the input. The script goes on to two more bursts and a loss, and checks each day's bytes.
- Cause: That of the known bug, whose page has the fix that was undone.
