# Removing a staged input just after its last use stops a moved rank

- Status: fixed
- Test: `tests/bugs/files/temporary/removing-an-input-just-after-its-last-use-stops-a-moved-rank`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model), by giving two tests their earlier timing
- Promise: A script's change to a temporary file stops the job only if a moved rank uses that file.
- Shows: The rank reads and closes a file in `$TMPDIR`, and says so. The script removes it, and the job is stopped and kept. At home it runs on.
- Cause: A keeper counts a file as used for about two seconds after it was last open, since it does not learn of the close (read).
- Repeats: 3 of 3 at 47ae5043; the control is right. It shows on 953f10fe too, with status 137.

## The fix

The library tells the keeper of each `close` or `fclose` of a temporary file. For an input that is then no longer open or mapped, the keeper asks the first node before the call returns, and forgets the file.
So whoever hears from the rank afterwards may change it. Closing a staged input away from the first node now costs a round trip, as opening it does.

| Other way | Why not |
|---|---|
| Have the filter show `close` | A signal could make it fail in a shell that lacks the library, and a pipe would stay open |
| Learn of the close by inotify, and ask at once with no wait | The question would race the rank's own message |
| Wait for the rank's own files too | A scratch file in steady use would cost two round trips a step |

A file that the rank has written, or that a static command or an exit closes, still counts as used for up to two seconds.
