# An open file with no name rules out the rollbacks of a job that was resumed in a cloud

- Status: fixed
- Test: `tests/bugs/recovery/kept/an-open-file-with-no-name-stops-a-resumed-jobs-rollback`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A directory may be moved, and resumes on other nodes, under empty registrars, or detached, with the first run's options. A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: At a lost node the job stops with 75: "#911791 has been made, changed or removed by another process". None has run.
- The tester's cause: The file is restored with `O_TMPFILE` (checkpoint/src/descriptors/reopening.rs:128), which home serves (files/src/home/session.rs:130). The kernel's stand-in name, `#INODE`, is noted as an input (read).
- The tester's remedy: Note no answer under a name for a file that has no link.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The mount told home what `fstat` had said of `#INODE`, where home found nothing. It now tells nothing of a file with no link, as a keeper at home does not. A cloud rank's own `O_TMPFILE` had the same fault, by the code.
