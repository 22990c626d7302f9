# Archiving by a link stops the rollback of a job that lists only names

- Status: open
- Test: `tests/bugs/recovery/undo/archiving-by-a-link-stops-the-rollback-of-a-job-that-lists-only-names`
- Rank: 3 (model-labelled)
- Group: listed-kinds
- Found by: a tester (a model)
- Promise: Archiving alone never refuses a rollback.
- Shows: a job counts the names in a directory. Another process moves one file away and leaves a link, and a node is lost. The job is kept with status 75 and the file's name, although the replay would count the same.
- Cause: since 260dd48e an entry's kind is among a listing's answers, because a replay [silently skipped such a file](a-replay-skips-a-listed-file-that-an-archiver-has-replaced-by-a-link.md). `getdents` always gives the kinds, so the watch cannot tell whether the job uses them.
- Repeats: 1 of 1, and the control is right.

| Option | Why it was not built |
|---|---|
| Give the replay the old kind, as it gets the old order | A rollback stores orders only for directories that the job has changed, and they last until the job ends. An old kind would have to end with the replay, and `lstat` and `O_NOFOLLOW` would contradict it |
| Count a link to a file as a file | That brings back the silently wrong count of `find -type f` |
| Give the replay no kind, so that a program which wants one must call `lstat`, and is stopped then | A program that compares `d_type` with `DT_REG` and has no other way would silently skip the file |
| Store the old kind apart from the orders, and remove it when the replay ends | A cloud's leased listing would keep it for longer, and an NFS client that misses the record would give the new kind. Either is a silent error, in place of a stop that keeps the job |

A plain `mv` out of a listed directory stops the rollback too, by the same rule. `--feed` with the directory lifts both.
