# A rollback repeats records that the user has archived from a file that the job goes on appending to

- Status: open
- Test: `tests/bugs/rollback/rollback-repeats-records-that-the-user-has-archived`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the files of an undisturbed run. Other processes' changes stay, and a clash with one ends the job with the cause.
- The tester's cause: another process's removal of a file is a clash only if the file is older than the snapshot (docs/undo.md). For a newer one the name is simply freed, even if the job has made it again since. No new snapshot follows the removal either (from the manual and the behaviour).
- The tester's idea for a fix: take a new snapshot when another process removes a file that the job has made. Before that, treat it as a clash if the job had opened the name to append, or has used it again.
- Shows: a rank appends to `series` by open and close, and the user rotates it with `gzip` or `mv`. A cloud node is lost, at once or 12 s later. The replay puts the archived record into the live file again, so the two together hold "first first second third", with status 0 and no word on the file.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## Still open

No fix has been tried. The journal has what is needed: the name's history shows a file that arrived, never left by the job's hand, and is not there. That can ask for a new snapshot.
It cannot simply stop a rollback, since a finished output that the user has compressed looks the same, and the job must outlive that. Only a name that the job has used again, or opened to append, tells them apart.
