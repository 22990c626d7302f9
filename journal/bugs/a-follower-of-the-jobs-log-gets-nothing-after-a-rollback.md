# `tail -f` on a log that a rank writes shows nothing more after a rollback

- Status: open
- Test: `tests/bugs/undo/a-follower-of-the-jobs-log-gets-nothing-after-a-rollback`
- Rank: 3 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Promise: A file is changed in place only if no other process can be harmed by that. On 953f10fe `tail -f` started over and went on.
- Shows: `tail -f model.log` stands at the last undone line for the rest of the job, so the model seems to hang, and a script that waits for a line does. `run` names no file.
- Cause: `may_be_read` in crates/state/undo/src/renewal.rs gives the name to a copy since the file has a reader, and the rollback has no warning for that (read). The manual names the copy, but not this effect.
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.
