# A replay silently applies a watched steering file too early

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `watched-time`
- Rank: 2 (model-labelled)
- Kind: wrong answer, status 0
- Takes: a model that reads its steering file again when its time changes, an edit, and a lost node within seconds of the read
- Promise: R1; the old manual's `undo.md`, Inputs, which names steering files. Its Limits do not cover this
- Shows: `monday friday friday` for `monday monday friday`. Choosing the newer of two files by time does the same, at home and in a cloud
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: since the snapshot the old version was only given to `stat`, so the first version that the journal notes is the new one (read, not proved)
- The tester's idea for a fix: call an input changed if the first version read is younger than the snapshot (ctime) and the name was there before, or note the stamp at a `stat` and compare it only if the file is read later
- Regression: no: 3256a696 is wrong too (1 of 1)
- Found by: the clients tester (a model)

## So far

The cause was as read. A file that the job has read, and that another process has written since the snapshot, now brings a new snapshot, so the window is seconds where it was the whole period. A rollback before that warns, and the first course's results are kept if the replay writes others.
A file that is moved in with an old time is not seen.

It costs a snapshot after each such file, in at most 5% of the job's time, now also for a model that waits for its forcing by `stat`.

That model makes the same calls as this one, so stopping the rollback would [end jobs with a steady feed](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md). The replay cannot be given the old version, which is gone before anybody knows of the edit. See also [why no check can decide](replay-takes-appended-observations-at-an-earlier-step.md#why-no-check-can-decide).

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
