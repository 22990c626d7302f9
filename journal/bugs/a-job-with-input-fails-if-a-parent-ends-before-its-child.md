# A job with standard input fails if a parent ends before its spawned child

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-job-with-input-fails-if-a-parent-ends-before-its-child`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job whose ranks all finalise and exit with 0 gives 0.
- Shows: The parent reads its input, spawns, disconnects and ends. The job is not elastic, and gives 1.
- Cause: console/src/supervise.rs takes a first world that has finished for a reader that has left (read).
- Repeats: 3 of 3 in a build with afb50396; the control is right. A build from before that series is right, as is 953f10fe.
- Fix: A reader has left only if the rest of the first world goes on.
