# A log that the user has renamed becomes a nameless file in a rollback, and the job succeeds without its output

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-renamed-open-log-goes-to-a-nameless-file-after-a-rollback`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Regression: yes
- Promise: The old manual's `undo.md` ("The program then ends with the files and output of an undisturbed run")
- Shows: a Fortran model opens an earlier run's logs (under 1 MiB) with `position='append'`. After a snapshot, and before its first write, the user runs `mv diag.? logs/`, and a node is lost. Expected: later lines reach the renamed files, as with no fault, or the job fails with the cause, as in the release. Got: status 0, no warning, and all later lines are lost.
- Repeats: 3 of 3 runs at deca666. The control (no lost node) is right.
- The tester's cause: read. In checkpoint/src/descriptors/saved.rs, `spare` takes a writable file that is older than the process for an input, and `choose` rebuilds it as a nameless file if its name does not open. It is still open for writing. No renewal is involved, so a fix of that leaves this.
- The tester's idea for a fix: give such a descriptor the spare only for reading, so that a write fails; or refuse the restore unless the name now stands for another file.
- Found by: the second tester of the fixes (a model)

## The fix

The cause was as read. A descriptor that can write gets the spare only if another file has taken its name, as after an editor, and it does not append. Otherwise the restore fails with the file's name, as in the release. The spare is opened only for reading, so a write to it fails instead of vanishing.

Nothing tells a Fortran input from a log that has yet to be written: both are open for both, and stand at their end. So a Fortran input that the user has removed ends the job at a rollback again. A log that was rotated and made anew passes for an edited input, and a program that ignores its failed writes would not notice. Following the file to its new name would need a search of the job's directories by inode, and was not built.
