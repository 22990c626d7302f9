# A cloud rank's write while the console is at its descriptor limit is not journalled, so a rollback applies it twice

- Status: fixed
- Test: `tests/bugs/recovery/undo/write-at-the-descriptor-limit-is-not-rolled-back`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a lost node), after the console has touched its limit of open files, as K29's jobs did
- Promise: L7; the old manual's `undo.md` ("ends with the files and output of an undisturbed run")
- Shows: after a snapshot, a cloud rank makes files until `open` fails, adds 1 to the 100 in a file that it has open, and closes them. A node is lost. Expected: 101, or "the old state could not be saved" and no rollback. Got: the rollback succeeds, the job exits with 0, and the file holds 102. `run` says only that it reached its limit.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/undo/src/recorder.rs:283 `name_of` opens a descriptor to learn the file's name, and gives an empty path on any error. `page` (:174) takes a name that is not absolute for one that needs no record, and the write runs (read).
- The tester's idea for a fix: return the error, so that it becomes `Irreversible`, or read the link that the caller has already. `save_name` (:222), `before_rename`, and `change` in files/src/home/undoing.rs also take any failure to look as "nothing to record".
- Found by: the guards tester (a model)

## The fix

The cause was as read. A file's name is read with no descriptor, and an error that does not also doom the call rules a rollback out, in the recorder, in the keeper's reading of calls and in the file server. `RWF_NOAPPEND`, which passed for an append, was mended too. See [Whose change is it?](../whose-change.md).
