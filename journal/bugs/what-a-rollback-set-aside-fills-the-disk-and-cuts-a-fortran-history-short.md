# What a rollback has set aside fills the disk, and cuts a Fortran history short with status 0

- Status: fixed
- Test: `tests/bugs/recovery/undo/what-a-rollback-set-aside-fills-the-disk-and-cuts-a-fortran-history-short`
- Rank: 2 (model-labelled)
- Group: given-way
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the files of an undisturbed run. The journal gives way before a job's write fails for room.
- Shows: A Fortran job writes 200 MB on a disk with 250 MB free, and loses a node after 90 MB. Its files hold the time of day, so the 90 MB in `undone-1` are never written again. They stay, and the job's later writes fail. gfortran reports none of that, so the job gives 0 with 15 of its 20 files whole. `run` warns only that it needs a newer snapshot.
- Cause: `room::shortage` is asked once, in the rollback, and only whether the replay fits. `room::give_up` frees the intervals, and never moves `undone-N` away (read). So [the earlier fix](rollback-needs-twice-the-disk.md) covers the replay, and not the rest of the job.
- Repeats: 3 of 3 at 40c9f99f; the control is right.

## The fix

The tester's cause held. What was set aside now moves to the console's `/var/tmp` when its disk has less than four times as much room. That is asked in the rollback, and again at each safe snapshot.

| Other way | Why not |
|---|---|
| Have the writer that lacks room move it | The link would lead into a compute node's `/var/tmp`, which the console cannot see |
| Have that writer wait for the console | A console that cannot move it must say so, on a disk that is full |
| Always move it | Each large rollback would wait for a copy |

A job can still meet a full disk because of those bytes: if `/var/tmp` has no room, or if it uses up four times as much between two snapshots.
