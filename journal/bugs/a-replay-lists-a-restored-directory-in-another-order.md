# A replay lists a restored directory in another order

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-lists-a-restored-directory-in-another-order`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. A rollback runs only if every file-system answer since the snapshot (absence, path, `stat`, read, listing) still holds, feeds excepted.
- Shows: on a tmpfs, a job that pairs two listings of an unchanged inbox gets another sum, with status 0. XFS orders by creation too (not tried)
- The tester's cause: crates/state/undo/src/restore.rs:241 links names back in parallel, and a listing is noted as a set
- The tester's remedy: note a listing's order, and have the watch give that to the replay; or state the limit
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The order of a directory's first listing is recorded, and a rollback brings its names back one by one in that order, or in reverse on a disk that lists the newest first. That restores an inbox that the job had emptied.
It costs a second listing and one record for each listed directory in an interval. [Names that stayed in between](a-replay-lists-a-thinned-directory-in-another-order.md) are another matter.
