# A replay silently takes an inbox file at an earlier step

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `inbox`
- Rank: 2 (model-labelled)
- Kind: wrong answer, status 0
- Takes: a model that lists an inbox, reads what has come and then moves or removes it, and a lost node before the next snapshot by the clock
- Promise: R1; the old manual's `undo.md`, Inputs ("a new file that the job reads, if it had listed the directory before"). Its Limits admit inputs that the job has removed since, but that is the usual way to use an inbox
- Shows: `day1:storm` for `day2:storm`; likewise with `remove`, at home and in a cloud. At home a writable mapping with no store hides a newcomer too
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: `changed` drops inputs whose names are in `past.names`, and `is_newcomer` takes any such name for one that the job made (read, not proved)
- The tester's idea for a fix: a name is the job's own only if its first record says that it was absent. One that the listing lacks and whose record is `Was::File` is a newcomer
- Regression: no: 3256a696 is wrong too (1 of 1)
- Found by: the clients tester (a model)

## So far

The cause was as read, and such a file now counts as a newcomer. So a new snapshot follows within seconds, and a rollback before that names the file in a warning.

Stopping that rollback was built for other newcomers, and [ended every job with a steady feed](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md). A model that waits for its inbox makes the same calls as this one, and both replays read the same files.
Telling them apart needs the step at which each listing was made, which neither a keeper nor a mount knows.

The first course's results are now kept if the replay writes others. See [why no check can decide](replay-takes-appended-observations-at-an-earlier-step.md#why-no-check-can-decide) which are right.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
