# `status` answers "done" for a pending `shrink` that was lost

- Status: fixed
- Test: `tests/bugs/operations/jobs/status-answers-done-for-a-pending-shrink-that-was-lost`
- Rank: 1 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Refused (3): no epoch, ever. Pending (4): settles by itself, and `status JOB` tells how.
- Shows: The registrar freezes as `shrink` submits, and restarts. `shrink` exits with 4 and points to `status`. That says "its last resize was done", meaning the earlier move. The rank stays in the cloud, which the operator may now switch off.
- The tester's cause: cli/src/inspect/status.rs:307 shows the last verdict with no kind, time or token; the request was never logged.
- The tester's remedy: Print the request's token, and let `status` look it up. At least name the resize and its time.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

The cause was the tester's. A pending or interrupted command names its request, `status --request` looks it up, and the last resize is shown with its own. A mere rewording would have passed the script, so it now also follows the advice, whose status must agree with where the rank is.
