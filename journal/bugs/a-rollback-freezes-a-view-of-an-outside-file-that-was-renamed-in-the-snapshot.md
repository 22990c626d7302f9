# A rollback freezes a view of an outside file that was renamed in the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-freezes-a-view-of-an-outside-file-that-was-renamed-in-the-snapshot`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: The program ends with the bits, files and output of an undisturbed run (the old manual's `recovery.md`).
- Shows: [the same as inside the job's directories](a-rollback-freezes-a-fortran-ranks-view-of-a-file-that-was-rotated-in-the-snapshot.md). The job exits with 0, and its reader has missed a write.
- Repeats: 1 of 1 at 6ecf0dcb. The renamer holds its signals back, since two ranks at home stop too closely together: plain loops of renames gave no wrong answer in 3 runs.

## The fix

The console may have another file than a rank under a name outside the job's directories, so it cannot confirm them all: a node's own file would fail every snapshot. The rank's node looks first, once the ranks run again.
It leaves out a file that still has its name there, the system's software, and a view's copies of code. The console confirms the rest like any other.
