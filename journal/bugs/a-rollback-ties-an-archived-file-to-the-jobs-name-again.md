# A rollback links an archived file back into the job, which then overwrites the archive

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-ties-an-archived-file-to-the-jobs-name-again`
- Rank: 1 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Finished output may be moved, compressed or packed at any time, and the archive stays whole.
- Shows: the job renamed `restart` to `restart.prev`, and the user moved that to `archive/day1`. At the end it holds day 2, and day 1 is nowhere. Status 0
- The tester's cause: crates/state/undo/src/renewal.rs:33 looks for others' names only on files whose bytes the job had changed. restore.rs:253 links the kept inode back, so archive and job share it
- The tester's remedy: give a copy for every kept file that has a name which the job did not make
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a name's record counts its file's links, so a file that was only renamed gets a copy too. See [planned rollbacks](../planned-rollbacks.md).
