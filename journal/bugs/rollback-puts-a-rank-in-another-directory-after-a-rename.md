# After a rollback a rank works in the wrong directory, and overwrites another run's file

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-puts-a-rank-in-another-directory-after-a-rename`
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

## A lookup that nobody waited for

The snapshot was still refused in 2 of 60 runs, with the directory shown as `run (deleted)`. A use of the old name makes the kernel drop its entry, and the mount asks beside it for the names that were last used below. That
answer told of the rename, and began the visit that shows the kernel the new path. The rank's own look then brought no news, and so did not wait for the visit. A program's `getcwd` failed in the same way with no snapshot.

Every lookup in a directory now waits for its visit. `replaced_directory` in `tests/files/programs/order.c` makes the visit long: it failed 20 of 20 times on 6ecf0dcb, and now passes.
One of its first 20 runs showed that the survey called such a directory deleted before the rank had looked, so that looks first too. By reading, the kernel can also drop the entry just after the visit has moved it. A
directory that shows as deleted, but that its name still leads to, is therefore taken by that name, as a file is. The script then passed 60 of 60 times, half of them as controls.
