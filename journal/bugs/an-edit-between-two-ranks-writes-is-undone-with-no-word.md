# A rollback silently undoes another process's edit that came between two ranks' writes to the same file

- Status: open
- Test: `tests/bugs/rollback/an-edit-between-two-ranks-writes-is-undone-with-no-word`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault, and an edit of bytes that the job has written since the snapshot
- Promise: other processes' changes stay, and a clash with one ends the job with the cause
- Shows: the user's byte was gone, and the job exited with 0 and no word.
- Cause: a writer that finds a stamp which is not its own cannot tell another rank's from an outsider's, so that evidence is dropped for a file with several writers (`clash.rs`, read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Each ledger would need every stamp that it found and left, so that a rollback could match them. That grows with each write, and writes that overlap in time leave stamps that nobody saw. Stopping at any doubt would stop every job with a shared output file. It was not tried.
