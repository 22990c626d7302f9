# Keeping a job that a keeper has stopped cuts the cause out of its log

- Status: fixed
- Test: `tests/bugs/recovery/kept/keeping-a-stopped-job-cuts-the-cause-out-of-its-log`
- Rank: 2 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Promise: Using a temporary file that stayed behind stops the job and names the file (the old manual's `moving.md`).
- Shows: With `run >log 2>&1`, the log and `status` say only that the rank "was stopped by Causeway". The line with the file is in `undone-0`, which that log does not mention.
- Cause: The keeper's `stop` in `witness.rs` sends its line as the rank's standard error (read). Keeping the job cuts the log back to the snapshot, and that line with it (seen in `undone-0`).
- Repeats: 3 of 3 on the second build of this round of fixes; the control is right. It is right at 953f10fe.
- Fix: a keeper's words have a channel of their own, and the console prints them as it does its own lines. Carrying the text in the rank's death was the other way, but a stop after the rank's end has no death. Five older scripts showed it too.
