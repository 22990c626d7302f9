# `resume` removes the model's own directory into which the job was suspended

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-removes-the-models-own-directory-that-the-job-was-suspended-into`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Promise: a resumed job ends with the files of an undisturbed run (the old manual's `recovery.md`), and `--to` takes an empty directory.
- Shows: the user has made `restart/` for the model, and suspends the job into it while it is empty. Soon after `resume` the directory is gone. The model cannot write its last state, the job fails, and nothing is kept. Seen once: with `--to out`, the model's own `out/images/sst.png` and `out/record` were deleted, with status 0.
- Cause: (read) `Directory::create` adopts an existing directory and sets its mode to 700. `Directory::remove` removes it, and any `images`, `record` or `input` in it, whoever made them (`crates/daemons/console/src/kept/directory.rs`). A failed `suspend` calls that too.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: a directory that the user made stays, and gets its mode back. Only the files that `suspend` wrote are removed. See [the console's record](../the-consoles-record.md)
