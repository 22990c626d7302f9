# A move that is broken off leaves a temporary file that stops its rank later

- Status: fixed
- Test: `tests/bugs/files/temporary/a-move-that-is-broken-off-leaves-a-temporary-file-that-stops-its-rank-later`
- Rank: 2 (model-labelled)
- Group: single
- Found by: the independent check, as one of [two false stops](a-rank-that-only-changes-its-own-temporary-files-is-stopped-after-faults.md)
- Promise: A rank's own temporary files follow it, and a move that is broken off does no harm.
- Shows: A move is broken off after its restore has put the rank's files on the target. The rank removes one, and later moves to that node after all. Its next use of the name stops the job: "it has changed [that] on another node in a way that could not follow it".
- Cause: A restore removes the files that the rank has deleted since it left them there, and knew them by the identities in the rank's ledger. The copy that runs on has never seen what a broken-off restore made. So the file stayed, and the table of claims rightly found that the node's state of the name was not the rank's.
- Repeats: The script shows it at 54a9007f, and its control is right.

## How it was traced

The first sighting came after a move that had missed its deadline, which suggested the script. A later run of the independent check confirmed the cause: the node's journal still had the file as placed by a copy that had never run, at the time of a move that a cut had broken off.

## The fix

A restore also removes a deleted name if the journal says that this member's restore has placed that very file, that no copy has run with it, and if its size and time are those of a version that the rank has had. A restore already replaced such a file when the rank still had the name.

A file that another process has edited stays, and the rank is stopped if it uses the name. The same holds for a file whose restore ended before it had its time.
