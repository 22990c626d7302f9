# A replay takes appended observations at an earlier step

- Status: open
- Test: `tests/bugs/rollback/replay-takes-appended-observations-at-an-earlier-step`
- Rank: 2 (model-labelled)
- Kind: wrong answer with status 0, after a warning
- Takes: a rank that at each step reads whatever a feed has appended to an open file, and a lost node
- Promise: R1
- Shows: `day1:storm` for `day2:storm`. docs/undo.md lists growth under "These stop nothing"
- Repeats: 2 of 2, once with PAUSE=20; the control passes
- The tester's cause: `Journal` leaves `grown` out of the obstacles (89c3f05e), so growth brings no new snapshot as a newcomer does, and the window is the whole period. Nothing checks this replay
- The tester's idea for a fix: make growth an uncertain obstacle, like a series; compare the replay's output with what was undone
- Regression: from 0d7cfcdc, which stops with the cause. 3256a696 is wrong too
- Found by: the review tester of locks, feeds and scratch (a model)

## So far

Growth now brings a new snapshot, so the window is seconds where it was the whole period.

Stopping that rollback [ended every job with a steady feed](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md). Reads are not seen, so this model cannot be told from one that waits for each record. Comparing the replay's output with what was undone would fail each model that writes the time.
