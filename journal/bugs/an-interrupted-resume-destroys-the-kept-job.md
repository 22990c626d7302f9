# One Ctrl-C while `resume` is still restoring the ranks destroys a suspended job

- Status: fixed
- Test: `tests/bugs/recovery/kept/an-interrupted-resume-destroys-the-kept-job`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "No ending but success, `cancel` and the program's own failure drops a snapshot". The old manual's `recovery.md`: the directory "is removed once a newer snapshot has taken its place".
- Shows: `SIGINT` comes before any rank runs. `resume` goes on restoring, the rank then dies of the signal, and the user's directory is deleted with no image left anywhere. A second Ctrl-C, which cancels, leaves the directory whole.
- Cause: The signal is logged and waits for the ranks. They spend the directory by running, and `was_cut_short` takes their death for the user's word, so nothing is shelved (read).
- Repeats: 2 of 2 at 85f2a334; the control is right. It shows on 953f10fe too.
- Fix: A death by one of the job's signals shelves the job, and the kept job's copy of that signal is void, so that the replay does not die of it again. See [the design](../signals-that-end-a-job.md).
