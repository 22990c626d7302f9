# A rank's `cp -a RESTART/. INPUT` loses the job if a node dies before the next snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/copying-into-a-directorys-dot-loses-the-job-at-a-loss`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A rollback undoes what a rank's commands have done to files and directories (the old manual's `undo.md`).
- Shows: `run` says "the old state of /proc/N/fd/3/. could not be saved: Invalid argument", exits 1 and keeps nothing. Unpacking an archive that has the entry `./` with `tar -C` does the same.
- Cause: A call on `.` relative to a descriptor seems to reach the journal unresolved. That is inferred from the message, and not traced.
- Repeats: 3 of 3 on the second build of this round of fixes; the control is right. It is wrong at 953f10fe too.

## The fix

Rust's paths drop a last `/.` when they are split, so `/proc/N/fd/3/.` was taken for a descriptor's link. `readlink` got the dot, and failed. Such a path is now resolved like any other.
The script shows it, and so does `a_call_on_a_descriptors_dot_is_undone`.
