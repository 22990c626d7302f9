# A rank that leaves inside a Fortran `WRITE` statement hangs

- Status: fixed
- Test: `tests/bugs/clients/a-leave-inside-a-fortran-write-hangs`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a tester (a model), in an unreleased fix
- Promise: A leaver runs its clean-up, writes its files out and exits with 0.
- Shows: The leaver never exits, and its file is empty.
- Cause: The check for a full disk called gfortran's `FLUSH`, which waits for the unit's lock. The leaver's own thread held that.
- Fix: gfortran's destructor closes the units, as it did before, and takes no lock. `errno` is cleared before it and read after it.
