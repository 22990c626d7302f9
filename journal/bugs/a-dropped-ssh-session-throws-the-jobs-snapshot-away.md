# A hang-up of the terminal of `run` kills a protected job and deletes its snapshot

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-dropped-ssh-session-throws-the-jobs-snapshot-away`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "No ending but success, `cancel` and the program's own failure drops a snapshot". The old manual's `recovery.md` says the same.
- Shows: The terminal closes, as when an ssh session drops. `run` gives 129, the nodes have no image, and `resume` finds nothing. After `kill -9` of `run` the same job is resumed.
- Cause: `run` passes `SIGHUP` on, and `was_cut_short` in crates/control/membership/src/ending.rs takes a death by any logged signal for the user's word. The `SIGTERM` of a login node's shutdown goes the same way (read).
- Repeats: 2 of 2 at 85f2a334; the control is right. It shows on 953f10fe too.
- Fix: A death by one of the job's signals shelves the job, and the kept job's copy of that signal is void, so that the replay does not die of it again. See [the design](../signals-that-end-a-job.md). The script now waits for `run`, which gathers the snapshot before it ends.
