# A snapshot is refused for a descriptor that `MPI_File_open` itself holds for a moment

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/snapshot-is-refused-for-a-file-that-mpi-file-open-itself-reads`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (a program that opens MPI files often; a race, whose odds grow with the number of ranks)
- Promise: R2, V5 (a move needs no care from the program)
- Shows: "rank 0 cannot be copied: descriptor 10 is /proc/17/mountinfo, which belongs to its node", though the program opens no such file. With two ranks it came at snapshot 6, 10, 26, 96 and 149. In a run with moves it hit one of the job's own snapshots, and `run` warned that the job "would not survive the loss of a node".
- Repeats: 5 of 6 runs (the sixth stopped at 150 snapshots; the script now tries for 45 s); the control (no MPI-IO) 0 of 4, in 1,450 snapshots
- The tester's cause: crates/library/mpi/src/file/descriptor.rs:264 (read). `is_served_device` reads /proc/self/mountinfo at each open, and again for each file in each epoch, so also just when the snapshot after a resize comes. Nothing holds off a stop meanwhile. mpi/src/elastic/source.rs:36 and cores/src/team.rs:127 also read /proc, and were not checked.
- The tester's idea for a fix: ask the descriptor with the ioctl that checkpoint's `is_served` uses, or block the stop while the file is open.
- Found by: the clients tester (a model)

The survey already tried again for such an obstacle, and the stop did not. A rank that finds, as it stops, a descriptor that cannot move or a listing under way now lets its threads run for a millisecond, and stops again, up to 20 times. That covers the library's other looks at /proc, and glibc's and the program's own.

A longer table of mounts brought it back, since all 20 tries could find the rank in that read. MPI-IO now reads the table once an epoch for each device.
