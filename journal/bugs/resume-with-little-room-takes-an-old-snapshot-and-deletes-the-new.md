# Short of room, resume silently goes back to home's old copy

- Status: fixed
- Test: `tests/bugs/sites/disks/resume-with-little-room-takes-an-old-snapshot-and-deletes-the-new`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: Shelved images last 72 hours, through any restart, and `resume JOB` gathers them. Resumed output begins at the snapshot, and input follows what the first `run` had got. A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed. `auto` protects from the first rank outside home, `SECONDS` from the start; `set --snapshots off` drops snapshots.
- Shows: Snapshot 4 is whole on its shelves. `resume` runs from snapshot 1, repeats output lines, and exits 0 with no warning.
- Cause: crates/daemons/console/src/kept/shelved.rs:99 treats its own ENOSPC as a missing snapshot. Line 96 then clears the shelves of all snapshots (read).
- The tester's remedy: Fail for local errors. Take an older snapshot only when told to, and never clear a newer one.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Fix: `resume` takes only the newest snapshot. With `--snapshot` it leaves a newer one on its shelves. See [the console's record](../the-consoles-record.md)
