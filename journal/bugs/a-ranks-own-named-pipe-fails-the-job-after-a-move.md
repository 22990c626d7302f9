# A rank's own named pipe in the job's directory fails the job once the rank has moved

- Status: open
- Test: `tests/bugs/files/a-ranks-own-named-pipe-fails-the-job-after-a-move`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A running job grows and shrinks with no change to its code. docs/files.md allows only the pipes that the node made, but a documented difference is not a fix.
- The tester's cause: `admit_to_special` in crates/state/files/src/remote/special.rs admits only the pipes that this node's mount has made. That a rank made one does not travel with the rank (read).
- The tester's idea for a fix: carry the named pipes that a rank or its commands have made in its image, and admit them on its new node. Fail the job only if another node opens the same one.
- Shows: a rank makes a pipe at its start, and compresses each output through it with `gzip <pipe`. Both ends are always its own commands. The move to a cloud is done, the next open gets EACCES, that output is missing, and the job ends with 1. The same pipe in $TMPDIR works.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 also ends with 1.

## Considered, and not built

- Admitting the first node that opens a pipe that was made during the job. If the other end is a rank at home, which home's console does not see, the failure by name becomes a hang.
- Admitting it once both ends are opened on one node. A reader may wait for minutes for its writer, so the refusal would have to come by a timer.
- The tester's idea is the sound one. It needs the rank's list of temporary files to hold the pipes that it and its commands make in the job's directories, and the restorer to name them to the mount.
