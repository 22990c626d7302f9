# A replay lists a file that it saves by a rename in another place

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-lists-a-file-that-it-saves-by-rename-in-another-place`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A fixed-size job that loses a node ends with the files of an undisturbed run.
- Shows: on a tmpfs, a job that renames a new version over one of its files, and pairs two listings, gets a sum of 275 in place of 285, with status 0. It has the rank of [the thinned directory](a-replay-lists-a-thinned-directory-in-another-order.md), whose fix misses this case.
- Cause: a rename over a name keeps that name's place on the disk, which the rollback has changed. `Listed::key` in crates/library/watch/src/order.rs includes the inode, so the stored order no longer covers the name (read).
- Repeats: 3 of 3 at b1482caa, and the control is right. A build from before 90da5c73 is wrong too.
- Fix: the stored order also has each name's position on the disk. A name keeps its rank while it has the same inode or the same position. Positions that only count the entries, as on an older tmpfs, are not used.
- Cost: a stored order is twice as long.
- Left: only a recent kernel's tmpfs was tried.

Going by the name alone was not built: a name that the job removes and makes again would keep a place that it loses in an undisturbed run.
