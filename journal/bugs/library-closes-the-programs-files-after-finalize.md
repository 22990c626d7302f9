# After MPI_Finalize the library closes descriptors that are by then the program's own files, and their output is lost

- Status: fixed
- Test: `tests/bugs/mpi/calls/library-closes-the-programs-files-after-finalize`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (the program closes its inherited descriptors after `MPI_Finalize`)
- Promise: I1
- Shows: `MPI_Finalize`, `closefrom(3)`, and then eight files of 30 lines each. Expected 300 bytes in each, as under stock MPICH. Three files stop at 100 bytes, a second in, and the job exits with 0. The later writes do fail, but this program, like most that use `fputs`, does not look.
- Repeats: 3 of 3; the control (no `closefrom`) is right 3 of 3.
- The tester's cause: crates/library/endpoint/src/background.rs:56 and conversation.rs:116-121 (read). The library's thread and descriptors outlive `MPI_Finalize`. At its next wake-up the thread finds the agent's socket broken, closes that number, connects anew and drops its old segment's descriptors too. Those numbers are now the program's files.
- The tester's idea for a fix: end the thread and close its descriptors in `MPI_Finalize`, which also mends job-never-ends-if-main-ends-with-pthread-exit. If they must stay, keep them at high numbers, and check each one's inode before closing it.
- Found by: the mpi tester (a model)

## The fix

`MPI_Finalize` returns only when the library's thread has closed its descriptors. The job no longer waits for a dismissed rank to adopt epochs. See [how a process ends](../how-a-process-ends.md).
