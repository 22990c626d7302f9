# Removing a closed input that was open in a move stops its reader

- Status: fixed
- Test: `tests/bugs/files/temporary/removing-a-closed-input-that-was-open-in-a-move-stops-its-reader`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model), as the limit of [a fix](removing-an-input-just-after-its-last-use-stops-a-moved-rank.md)
- Promise: A staged input is free once the rank has closed it.
- Shows: A rank moves with a file in `$TMPDIR` open, and then reads and closes it. The script removes it at once, and the job is stopped and kept.
- Cause: A restore opens and closes files of its own under the numbers that the rank's descriptors are about to get. The library's `close` cleared those numbers' marks, so the keeper was not told of the rank's own `close`.
- Repeats: 2 of 2 at 58217172; the control is right.
- Fix: The restore marks each descriptor of a temporary file as it puts that in place.
