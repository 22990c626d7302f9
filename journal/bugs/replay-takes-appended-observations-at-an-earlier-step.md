# A replay takes appended observations at an earlier step

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `appended`
- Rank: 2 (model-labelled)
- Kind: wrong answer with status 0, after a warning
- Takes: a rank that at each step reads whatever a feed has appended to an open file, and a lost node
- Promise: R1
- Shows: `day1:storm` for `day2:storm`. The old manual's `undo.md` lists growth under "These stop nothing"
- Repeats: 2 of 2, once with PAUSE=20; the control passes
- The tester's cause: `Journal` leaves `grown` out of the obstacles (89c3f05e), so growth brings no new snapshot as a newcomer does, and the window is the whole period. Nothing checks this replay
- The tester's idea for a fix: make growth an uncertain obstacle, like a series; compare the replay's output with what was undone
- Regression: from 0d7cfcdc, which stops with the cause. 3256a696 is wrong too
- Found by: the review tester of locks, feeds and scratch (a model)

## So far

Growth now brings a new snapshot, so the window is seconds where it was the whole period.

Stopping that rollback [ended every job with a steady feed](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md). Reads are not seen, so this model cannot be told from one that waits for each record. Comparing the replay's output with what was undone would fail each model that writes the time.

## Why no check can decide

That comparison has now been built. After a rollback across any addition, the files of the first course that the replay has not written again byte for byte outlast the job's success, and `run` says where. So the right results are no longer lost.
It finds `results` in this script and in those of the inbox, the steering file and the shared mapping. It also finds the log of a right model that waits for its feed and writes the time, so it cannot fail the job.

Take two models that read whatever has come. One uses each record at once. The other keeps it until the step that it names, and writes the time beside its results. Both make the same calls with the same answers, since the clock takes no call, and both replays write other bytes.
One is wrong and one is right, so any verdict from calls and files is false for one of them.

Only giving the replay the first course's answers serves both. That needs a log of each `read`, `stat` and listing of each rank, which must be off the node before the call returns, and calls that come in the same order again. A rank that polls while it waits for a message has no such order.

Test of what is kept: `after_a_revised_input_what_the_replay_does_not_write_again_is_kept`.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
