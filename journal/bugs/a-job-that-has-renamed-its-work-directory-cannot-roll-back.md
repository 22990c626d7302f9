# A job that has renamed a directory of `--files` can neither roll back nor resume

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-job-that-has-renamed-its-work-directory-cannot-roll-back`
- Rank: 2 (model-labelled)
- Group: stores
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed. A stopped rollback ends the job with its cause, leaves the files as they were, and keeps the job (75).
- Shows: the rollback fails with "cannot write in .causeway-job-...", and `resume` says only "No such file or directory"
- Cause: the store goes with the renamed directory, and crates/state/undo/src/journal.rs:191 looks for it by path
- The tester's remedy: keep one store for each disk, outside what the job may rename; or record such a rename in the first store
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a disk has one store, and only the program's directory must hold one. See [trusting directories](../trusting-directories.md)
