# `resume` mixes two runs in an output file of fixed size, and succeeds

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-mixes-two-runs-in-an-output-file-of-fixed-size`
- Rank: 2 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: CHANGELOG.md: `resume` is refused "if a file that a rank writes at an offset has changed". The old manual's `recovery.md`: the job ends with the files of an undisturbed run.
- Shows: A job sizes its output with `MPI_File_set_size`, and is suspended half way. Another run in that directory writes the first quarter, and is cancelled. `resume` says nothing and exits with 0, and a quarter of its output is the other run's.
- Cause: `end_of`, in `crates/state/undo/src/open_files.rs`, knows an open file by its size and its last 4 KiB. In a file that was sized ahead those stay the same until the last record. The time is left out because users `touch` files, but a changed time could call for a hash of the whole. `Noted::is_restored` accepts a backup's copy by the same test (read).
- Repeats: 2 of 2 at ed0d58b5, and the control is right.

## The fix

The snapshot notes each open file's time of modification, and `resume` refuses one that is written at an offset and has another, unless it is a feed. So a `touch` against a purge now needs `--feed`. Size and tail are still
compared, for a change whose time was set back.

To hold the file's time against the snapshot's own needed no new record, but compares two disks' clocks and misses an older file that is copied in with its time. The times follow a node's list in the same frame, so the lists
of 6ecf0dcb are still read. A job that it has kept has no times, and is judged as before.
