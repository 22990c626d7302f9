# What a rollback has set aside fills the disk, and cuts a Fortran history short with status 0

- Status: open
- Test: `tests/bugs/undo/what-a-rollback-set-aside-fills-the-disk-and-cuts-a-fortran-history-short`
- Rank: 2 (model-labelled)
- Group: given-way
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the files of an undisturbed run. The journal gives way before a job's write fails for room.
- Shows: A Fortran job writes 200 MB on a disk with 250 MB free, and loses a node after 90 MB. Its files hold the time of day, so the 90 MB in `undone-1` are never written again. They stay, and the job's later writes fail. gfortran reports none of that, so the job gives 0 with 15 of its 20 files whole. `run` warns only that it needs a newer snapshot.
- Cause: `room::shortage` is asked once, in the rollback, and only whether the replay fits. `room::give_up` frees the intervals, and never moves `undone-N` away (read). So [the earlier fix](rollback-needs-twice-the-disk.md) covers the replay, and not the rest of the job.
- Repeats: 3 of 3 at 40c9f99f; the control is right.
