# A replay silently applies a watched steering file too early

- Status: open
- Test: `tests/bugs/rollback/replay-silently-applies-a-watched-steering-file-too-early`
- Rank: 2 (model-labelled)
- Kind: wrong answer, status 0
- Takes: a model that reads its steering file again when its time changes, an edit, and a lost node at any time before the next snapshot by the clock; no warning or extra snapshot comes
- Promise: R1; docs/undo.md, Inputs, which names steering files. Its Limits do not cover this
- Shows: `monday friday friday` for `monday monday friday`. Choosing the newer of two files by time does the same, at home and in a cloud
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: since the snapshot the old version was only given to `stat`, so the first version that the journal notes is the new one (read, not proved)
- The tester's idea for a fix: call an input changed if the first version read is younger than the snapshot (ctime) and the name was there before, or note the stamp at a `stat` and compare it only if the file is read later
- Regression: no: 3256a696 is wrong too (1 of 1)
- Found by: the clients tester (a model)

## Why it is open

No fix has been tried. A model that waits until its forcing has a new time makes the same calls, so stopping the rollback would [end jobs with a steady feed](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md). A home rank's `stat` does not reach its keeper either.
`snapshot JOB` after the edit closes the gap.
