# A second hard-linked backup stops a rollback, and then `resume`

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-second-hard-linked-backup-stops-a-rollback-and-resume`
- Rank: 2 (model-labelled)
- Group: linked-backups
- Found by: a tester (a model)
- Promise: A job survives a lost node, and a file with an archive's link goes to a copy (the old manual's `undo.md`).
- Shows: the user runs `cp -al out BACKUP` before a snapshot and again after it, while the job's log is open. A lost node then ends the job with 75: the log "must be replaced by a copy, and has other names that cannot be found". `resume` fails with the same words, which name no remedy. `run` gives no warning before the loss, and asks for no new snapshot.
- Cause: the second link makes a copy necessary. `find_names` in crates/state/undo/src/renewal.rs then counts the first backup's link among the names that the copy must get, and searches for none if the file is archived. `foresee` does not ask it (read).
- Repeats: 3 of 3 at 40c9f99f, and the control is right. It also shows for a cloud rank, and at 953f10fe.

## So far

The console now foresees this refusal, so a warning and a new snapshot follow the second backup within seconds. Only a loss before that is safe stops the job, and the refusal names the remedy: copies in place of the new links.

To give the copy only the name that is known was rejected. Nothing tells the first backup's link from one by which the user publishes the log, and that one would silently get no more lines.

## The fix

`--feed FILE` is now the user's word that the file's other names are backups. The copy then gets only the known name, and the refusal says so. Without it the job is still kept.

The script demanded that a plain `resume` succeed, which needs the guess that was rejected. It now demands a stop that names the file and `--feed`, a whole log after `resume --feed`, and an unharmed backup.
