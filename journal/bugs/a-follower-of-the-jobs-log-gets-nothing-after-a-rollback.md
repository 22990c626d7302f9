# `tail -f` on a log that a rank writes shows nothing more after a rollback

- Status: fixed
- Test: `tests/bugs/undo/a-follower-of-the-jobs-log-gets-nothing-after-a-rollback`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A file is changed in place only if no other process can be harmed by that. On 953f10fe `tail -f` started over and went on.
- Shows: `tail -f model.log` stands at the last undone line for the rest of the job, so the model seems to hang, and a script that waits for a line does. `run` names no file.
- Cause: `may_be_read` in crates/state/undo/src/renewal.rs gives the name to a copy since the file has a reader, and the rollback has no warning for that (read). The manual names the copy, but not this effect.
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.
- Fix: the console appends to the old file whatever the copy gains beyond its end, for as long as a process reads it. It begins once the journal has let go of the old file: when newer snapshots have replaced those from before the rollback, or the job ends. `run` names the file.
- Cost: such a log is written twice, and its follower is late by up to a snapshot's period, or that of home's copy during a burst.
- Left: this needs a local disk with 4 GiB free, a log of text that is older than the snapshot, and the console that made the rollback. A network's disk does not tell whether a file has readers. `tail -F` works everywhere.

| Option | Verdict |
|---|---|
| Cut the file in place if its readers are all at its end | Not built. A lease does not count readers, so another user's `gzip` could hide behind the `tail` |
| Append to the old file at once | Not built. A rollback to an older snapshot would take those bytes for another process's, and a paused console could write into a file that has its name again |
| Append once the old file has no name | Chosen. Nothing but its readers can then reach it |
