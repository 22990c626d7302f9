# `tail -f` on a log that a rank writes shows nothing more after a rollback

- Status: open
- Test: `tests/bugs/recovery/undo/a-follower-of-the-jobs-log-gets-nothing-after-a-rollback`
- Rank: 3 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Promise: A file is changed in place only if no other process can be harmed by that. On 953f10fe `tail -f` started over and went on.
- Shows: `tail -f model.log` stands at the last undone line for the rest of the job, so the model seems to hang, and a script that waits for a line does. `run` names no file.
- Cause: `may_be_read` in crates/state/undo/src/renewal.rs gives the name to a copy since the file has a reader, and the rollback has no warning for that (read). The manual names the copy, but not this effect.
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.

| Option | Verdict |
|---|---|
| Cut the file in place if its readers are all at its end | Not built. A lease does not count readers, so another user's `gzip` could hide behind the `tail` |
| Append the copy's new bytes to the old file at once | Not built. A rollback to an older snapshot would take those bytes for another process's, and a paused console could write into a file that has its name again |
| Append them once the old file has no name | Built in d11ff308, and undone. `tail -f` went on, late by up to a snapshot's period. But [a slow archiver got records twice](an-archiver-that-reads-across-a-rollback-gets-records-twice.md), which is worse |
