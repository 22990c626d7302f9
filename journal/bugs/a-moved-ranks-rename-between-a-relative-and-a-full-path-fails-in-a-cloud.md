# A moved rank's rename between a relative and a full path fails in a cloud

- Status: fixed
- Test: `tests/bugs/files/served/a-moved-ranks-rename-between-a-relative-and-a-full-path-fails-in-a-cloud`
- Rank: 1 (model-labelled)
- Kind: lost data with status 0, or a crash
- Takes: plain use: any burst
- Promise: V1, V2, F15
- Shows: a rank has moved to a cloud. `rename("restart.tmp", "$PWD/restart")` fails with EXDEV, and so does every rename inside the job's directory of which one path is relative and the other is full. Fortran's `call rename` says nothing, so the job ends with 0 and the old restart file. Python's `os.rename` raises an error, and `git gc` fails. So does a rename between relative paths if one crosses a link with a full text, such as `out -> $PWD/d`. It works for a rank that began in the cloud, and if both paths are of one kind.
- Repeats: 3 of 3; the control (no move) is right. All 8 mixed forms failed.
- The tester's cause: (read, not proved) `rename_inside` in crates/library/watch/src/mounted/names.rs:49 (1d128eff) makes the call in the keeper. `Thread::path` (thread.rs:177) turns a relative path into /proc/TID/cwd/..., which leads into the moved rank's mount namespace, and leaves a full one in the keeper's. The device is the same and the mount is not, so the kernel gives EXDEV.
- The tester's idea for a fix: send the rename to home when the kernel says EXDEV. A /proc/TID/root prefix alone would miss the links. Add mixed paths, after a move, to the tests of renames.
- Regression: yes. The release is right.
- Found by: the clients tester (a model)

## The fix

The tester's cause was right. When the kernel gives `EXDEV` for two directories of one device, the keeper has home make the rename, as between two of the job's directories. Such a rename waits for home.

Turning both paths into full names would have kept it deferred, but is a guess: the kernel's name for a working directory is old once another node has renamed that.
The script also renames an open file, a directory and the working directory by such paths.
