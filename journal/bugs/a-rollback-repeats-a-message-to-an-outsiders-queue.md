# A rollback silently repeats a message to another process's System V queue

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-repeats-a-message-to-an-outsiders-queue`
- Rank: 2 (model-labelled)
- Group: unseen
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: Sending or accepting outside, a named pipe, or a signal to an outsider rules a rollback out; `--may-repeat` lifts all but signals.
- Shows: under `--ranks-per-host 1`, which Causeway advises when it stops such a job otherwise, the queue gets the message twice. Status 0, no warning
- The tester's cause: crates/library/watch/src/filter.rs shows no `msgsnd`, `msgrcv`, `semop` or `mq_*` call
- The tester's remedy: count the use of a queue or semaphore that the job has not made as a contact
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The filter showed no call on a queue. Each send and receive, System V or POSIX, is now a contact. See [the design](../gaps-in-the-rule-on-inputs.md#what-was-not-seen).
