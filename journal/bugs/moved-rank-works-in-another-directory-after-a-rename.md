# A moved rank lands in the wrong working directory if another rank renamed it, and overwrites a file there

- Status: fixed
- Test: `tests/bugs/migration/open-files/moved-rank-works-in-another-directory-after-a-rename`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (a cloud rank works in run; rank 0 renames it to run.1 and makes a new run; the rank is moved before its next file call)
- Promise: V2, F1
- Shows: expected run.1/result to hold "first" and run/result "second", or a refused move. The move is done, and the rank's write replaces run/result, the other run's file. Status 0.
- Repeats: 3 of 3 runs; the control (no move) 0 of 3
- The tester's cause: crates/library/checkpoint/src/procfs.rs:79 (read). The working directory is saved as the text of /proc/self/cwd, which on a mount is the old name until a call notices the rename (crates/state/files/src/remote/following.rs:41). The target enters whatever has that name. Open files and directories are checked for that, and refuse the move; the working directory is not.
- The tester's idea for a fix: save the directory's number at home and check it on arrival, as for open files, and stat "." first so that the mount follows the rename. A snapshot saves the same text.
- Found by: the files tester (a model)

The stopped rank now looks a name up in `.` first, so that a mount follows the rename, and checks that the path still leads there. In the job's directories the new copy compares the inode number of what it has entered, and refuses the move on a difference. A rollback does not compare, since it makes a removed directory anew.
