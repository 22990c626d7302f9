# A rollback repeats records that the user has archived from a file that the job goes on appending to

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-repeats-records-that-the-user-has-archived`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the files of an undisturbed run. Other processes' changes stay, and a clash with one ends the job with the cause.
- The tester's cause: another process's removal of a file is a clash only if the file is older than the snapshot (the old manual's `undo.md`). For a newer one the name is simply freed, even if the job has made it again since. No new snapshot follows the removal either (from the manual and the behaviour).
- The tester's idea for a fix: take a new snapshot when another process removes a file that the job has made. Before that, treat it as a clash if the job had opened the name to append, or has used it again.
- Shows: a rank appends to `series` by open and close, and the user rotates it with `gzip` or `mv`. A cloud node is lost, at once or 12 s later. The replay puts the archived record into the live file again, so the two together hold "first first second third", with status 0 and no word on the file.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

The cause is as the tester read it. A name's history shows a file that arrived, never left by the job's hand, and is not there. A finished output that the user has compressed looks the same, and the job must outlive that. So:

| The job had | A new snapshot follows | A rollback across it |
|---|---|---|
| Written the file once, without `O_APPEND` | No | Goes on. The replay makes the whole file again |
| Appended to it, or has used the name again | Yes | Goes on, with a warning that names the file |
| Appended to it, and to a new one of that name | Yes | Stops with the file's name, and changes nothing |

Fortran appends by a seek, which cannot be told from rewriting a file, so its series are in the second row. Stopping there would end jobs whose `latest.nc` the user moves away after each version.

It needs no new record, and no further look at a file. A rollback that gives a name to a copy would have looked like an archive to one that goes further back, so it notes the files that it takes away.

Other tests: `an_archived_series_calls_for_a_snapshot_and_stops_a_rollback_once_it_has_gone_on` and `a_series_that_a_rollback_gave_to_a_copy_was_not_taken_by_another_process`.
