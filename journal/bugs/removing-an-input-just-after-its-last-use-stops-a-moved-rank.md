# Removing a staged input just after its last use stops a moved rank

- Status: open
- Test: `tests/bugs/moves/removing-an-input-just-after-its-last-use-stops-a-moved-rank`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model), by giving two tests their earlier timing
- Promise: A script's change to a temporary file stops the job only if a moved rank uses that file.
- Shows: The rank reads and closes a file in `$TMPDIR`, and says so. The script removes it, and the job is stopped and kept. At home it runs on.
- Cause: A keeper counts a file as used for about two seconds after it was last open, since it does not learn of the close (read).
- Repeats: 3 of 3 at 47ae5043; the control is right. It shows on 953f10fe too, with status 137.
