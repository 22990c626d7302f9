# Standard input that is saved for a rollback fills the disk, and the job's own write fails

- Status: fixed
- Test: `tests/bugs/sites/disks/saved-input-takes-the-room-that-the-jobs-write-needs`
- Rank: 3 (model-labelled)
- Group: stdin
- Found by: a tester (a model)
- Kind: crash
- Trigger: unusual
- Promise: The journal gives way before a job's write fails for room, and ranks do not see it in listings or link counts.
- Shows: A job whose only file takes 20 of 48 MiB gets ENOSPC after 8 MiB. The room is in nameless files, which `du` does not show. Without snapshots it succeeds.
- Cause: crates/daemons/console/src/input/backlog.rs:69 spills with no look at the room, and crates/state/undo/src/room.rs:69 neither counts nor frees it.
- The tester's remedy: Put all that Causeway stores on a job's disk under one budget that gives way.
- Repeats at 953f10fe: 3 of 3; control right 1 of 1
- Fix: a regular file is read again, and not copied. A pipe's bytes take at most a quarter of the free room. See [the console's record](../the-consoles-record.md)
