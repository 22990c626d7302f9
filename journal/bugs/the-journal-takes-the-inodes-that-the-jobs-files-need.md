# The journal takes an inode for each file that the job makes, and does not give way

- Status: fixed
- Test: `tests/bugs/sites/disks/the-journal-takes-the-inodes-that-the-jobs-files-need`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: crash
- Trigger: unusual
- Promise: The journal gives way before a job's write fails for room, and ranks do not see it in listings or link counts.
- Shows: With 1,500 inodes free, the job gets ENOSPC after about 700 of its 1,000 files. Without snapshots it succeeds.
- The tester's cause: crates/state/undo/src/room.rs:43 gauges only bytes, and only before writes. Each record is a symbolic link (link_record.rs:23).
- The tester's remedy: Gauge inodes too, before creations as well. Give the journal up as soon as one of its own records fails for room or quota.
- Repeats at 953f10fe: 3 of 3; control right 1 of 1

## The fix

A writer gauges inodes before it makes a name. Under 4,096 free ones, or a sixteenth, the journal gives up all its records, and a new snapshot follows. That syncs the whole tree, since no record says what has changed.
A replay that is being watched loses its notes too, and is stopped with that cause.

A quota shows only when a record fails. The journal then gives way too, but only for a change of the job's, which has ruled the rollback out anyway. A look or a failed snapshot must not destroy the safe one.
The job's own write can still be the first to meet the quota. `quotactl` would foresee that on local disks alone, and could not be tried: the test machine's kernel has no format for quotas.
