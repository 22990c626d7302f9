# readdir, fstat and fsync of an open directory fail in a cloud after another rank renames it

- Status: fixed
- Test: `tests/bugs/files/served/open-directory-goes-stale-when-renamed-elsewhere`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a directory is held open while rank 0 renames it, as step.tmp to step)
- Promise: F1
- Shows: expected 3 names and two successes, as at home. readdir gave no names (ESTALE, which a usual loop takes for an empty directory), fstat gave ESTALE and fsync ENOENT.
- Repeats: 3 of 3 runs; the control (the cloud rank renames it itself) 0 of 3
- The tester's cause: crates/state/files/src/remote/following.rs:41 (read) answers ESTALE for the kernel to retry, but it retries only calls that take a path. remote/filesystem.rs:416 (fsyncdir) uses the old path with no check at all, so if a new directory has that name, that one is synced and success reported.
- The tester's idea for a fix: give open directories a handle at home, or make the call again in the mount after relocate().
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Home runs the call in the directory's new place, so nothing has to be tried again. `fstat` and `fsync` also work in a directory that was removed. See [naming files by identity](../naming-files-by-identity.md).
- Cost: None.
