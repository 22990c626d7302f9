# A shutdown cuts a rank's last command short, and the job succeeds

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-shutdown-cuts-a-ranks-last-command-short-and-the-job-succeeds`
- Rank: 2 (model-labelled)
- Kind: lost data, false success
- Takes: a node shuts down while the job waits for a finished rank's `cp restart archive &`
- Promise: a rank's end waits for its commands, and `run` names those that are killed (the old manual's `epochs.md`); a node that shuts down is treated as a dead one (the old manual's `recovery.md`)
- Shows: the archive has its first half, and `run` gives 0 with no word. If the node only goes off, the job rightly fails
- Repeats: 2 of 2 on c8f6a766, and 1 of 1 on 32cc6048. The control passes
- The tester's cause: `Commands::review` discards the commands' statuses, so one that SIGTERM killed counts as done, and the node as finished. 42c35d5c leaves this: `ended_after_signal` is settled at the rank's own exit
- The tester's idea for a fix: settle `ended_after_signal` when the process has finished, and name a command that a signal has ended
- Regression: no. Before 2de3da2a the keeper itself killed the command
- Found by: a review tester (a model)

## The fix

A `SIGTERM` now puts a node's work in doubt until the rank's commands have ended too, so the node's loss rolls the job back or fails it. The same then holds if the command was only a monitor. A command's own status is still not looked at, as with MPICH.
