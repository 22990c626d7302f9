# `shrink --abandon` says "refused" after it has rolled the job back

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/abandon-says-refused-after-it-has-rolled-the-job-back`
- Rank: 2 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Refused (3): no epoch, ever. Pending (4): settles by itself, and `status JOB` tells how.
- Shows: The registrar answers "done" and then dies. The job has rolled back and left the cloud. The command exits with 3, and so stops none of the cloud's nodes.
- The tester's cause: resize/src/recovery.rs:56 makes a second request with `?`, and refusal.rs:19 turns any `NoLeader` into a refusal.
- The tester's remedy: Once a request has been sent, no later error may become a refusal. Withdraw the offer in the same log record.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

The cause was the tester's. The leader withdraws the offer before it answers, so the command makes one request. It does so for a pending abandonment too, whose offer used to stand.
