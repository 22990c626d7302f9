# shrink is refused while a rank creates a NetCDF-4 file

- Status: fixed
- Test: `tests/bugs/migration/open-files/shrink-is-refused-while-a-rank-creates-a-netcdf-4-file`
- Rank: 2 (model-labelled)
- Kind: a refused resize, with a false cause; a later try may pass
- Takes: plain use: cloud ranks that create NetCDF-4 files, 60 ms from home. The chance grows with the number of writers
- Promise: B1; the old manual's `moving.md` (File locks): the lock of an HDF5 file moves
- Shows: 2 of 5 shrinks of eight ranks say "it holds an exclusive lock on day4.1.nc, which is not an HDF5 file". It first showed in an mpi4py and netCDF4 model of four ranks
- Repeats: 3 of 3; the control passes
- The tester's cause: (read) HDF5 locks a new file before it writes the signature, and in a cloud that gap lasts round trips. `is_hdf5` in descriptors/locks.rs finds an empty file, and the survey of the running rank refuses at once
- The tester's idea for a fix: look again for a second or two when the locked file is empty
- Regression: no, 3256a696 refuses too (4 of 5)
- Found by: the clients and files tester (a model)

## The fix

The cause was as read. The stop had the same gap as the survey, so a snapshot could fail in it too. Both now let the rank run on for up to 2 s while the locked file is served, open for reading and writing, empty, and under 10 s old (`Lock::once_created`). A survey also looks twice before it names a lock, since the rank may close the file during the look.

Eight ranks that paused only 0.1 s between files then passed 5 of 5 shrinks and 4 of 4 snapshots.

Not chosen: to move the lock of any empty file. Most are lock files, for which others do wait.

The cost: a cloud rank that has just locked such a file of its own is refused 2 s later, and its MPI calls wait meanwhile. A creation that takes longer than 2 s is still refused, with the job running on.

## Two looks were not enough

The script later failed in 3 of 28 runs. We first blamed a load of 200, but it failed on a quiet machine too. By reading: the first look meets the empty file, and the rank closes the file during the second, which then finds no signature.
A refusal now counts only for a file that was not new before the look, and is still open after it. The unchanged script then passed 36 of 36, beside the old code's 22 of 24. Which change had made the race likelier was not traced.
