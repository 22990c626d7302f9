# After a rollback a rank works in the wrong directory, and overwrites another run's file

- Status: fixed
- Test: `tests/bugs/rollback/rollback-puts-a-rank-in-another-directory-after-a-rename`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (a cloud rank works in run; rank 0 renames it to run.1 and makes a new run; a snapshot; the node is lost)
- Promise: R1, R12
- Shows: expected "first" in run.1/result and "second" in run/result. Got "unfinished" and "first", with status 0.
- Repeats: 3 of 3 runs; the control (no loss) 0 of 3
- The tester's cause: crates/library/checkpoint/src/procfs.rs:79 (read). The snapshot saves the text of /proc/self/cwd, which on a mount is the old name until a call notices the rename.
- The tester's idea for a fix: look at "." before the name is saved, and compare the directory's number when the snapshot is taken.
- Found by: the clients tester (a model)

The same cause and fix as [a move's](moved-rank-works-in-another-directory-after-a-rename.md): the stopped rank looks a name up in `.` first, so that its mount follows the rename, and the snapshot fails if the path then leads elsewhere.

The first version only looked at `.` itself. The script passed once with that, and later had its snapshot refused each time: a mount follows a rename only when it asks home for a name inside the directory. So the rank looks up a name that no cache can hold, and the agent makes the mount doubt its listings before a snapshot's survey, as it did before a move's. That costs a cloud rank's stop a round trip or two.
