# A console that was paused while it undid files cuts the results of the finished job when it resumes

- Status: fixed
- Test: `tests/bugs/recovery/undo/paused-console-undoes-files-after-the-job-has-succeeded`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (a detached job's console is paused during a rollback)
- Promise: R9, R1, O7 (X49 excuses it)
- Shows: a standby finishes the rollback, and the job exits with 0 and 16 whole files. The old console then resumes. Expected the files to stay. Got 2 to 7 of them cut back or overwritten, with no word and no copy set aside.
- Repeats: 4 of 5 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/undo/src/restore.rs:109 confirms its tenure and then changes the file, in each of 16 threads; a pause can come between the two (read).
- The tester's idea for a fix: make the late change harmless: record the files in hand before touching them, and let the successor replace those by fresh inodes, or reach them only through names that it removes.
- Found by: the known tester (a model)

## The fix

The cause was as read. A console that finds a rollback begun gives each changed file's names to a copy, and a console holds the file open before it checks its tenure. So the old one's writes lead nowhere. It costs one copy of each such file. A pause between the check and a rename or removal of a name can still let that one call through. See [Whose change is it?](../whose-change.md).
