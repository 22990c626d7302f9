# A temporary directory that a resumed rank makes again is not delivered

- Status: fixed
- Test: `tests/bugs/files/temporary/a-temporary-directory-that-a-resumed-rank-makes-again-is-not-delivered`
- Rank: 1 (model-labelled)
- Group: single
- Found by: a model, reading the code for [a false stop](a-resumed-rank-is-stopped-for-a-temporary-directory-that-it-has-removed.md)
- Promise: What a host's ranks leave in a temporary directory goes to their first node, where a job script can collect it.
- Shows: A moved rank removes a directory that it made on its first node, and makes it again after a suspension, with the same mode. The job ends with status 0 and no word, and the first node lacks the empty directory.
- Cause: The suspension's delivery removed the directory without a mark. The last delivery was offered a directory like the one that the rank had left, found the name free, and took that for a script's removal, which it must not undo.
- Repeats: The script shows it at 54a9007f, and its control is right.

## The fix

A delivery marks each directory that it removes as unsealed. The mark ends the rank's departure record for that name, as it does for a file.
