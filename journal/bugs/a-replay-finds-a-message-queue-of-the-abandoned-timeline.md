# A rollback leaves a POSIX message queue with its undone messages, so the replay has each twice

- Status: open
- Test: `tests/bugs/images/a-replay-finds-a-message-queue-of-the-abandoned-timeline`
- Rank: 2 (model-labelled)
- Group: namespaces
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. Nothing from an abandoned timeline arrives afterwards, and a returning node does no harm. `--ranks-per-host K` gives each host its own name, temporary directories, keys and queues; with 1, no rank is tied.
- Shows: under `--ranks-per-host 1`, a rank makes a queue after the snapshot and sends one task. After a loss it holds two. Status 0, and no word.
- The tester's cause: crates/library/interpose/src/system_v.rs:158, `mq_open`, reports no `Made`, and counts as no effect outside the job.
- The tester's remedy: give every small or restored host an IPC namespace, which goes with its timeline.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## Why it is open

The wrong answer is gone: the replay [has an IPC namespace](../a-moved-ranks-numbers.md#keys), and does not find the queue. But any use of a queue counts as an effect outside the job, so the job is stopped with that cause, and kept,
unless it has `--may-repeat @message-queues`. To pass over a small host's own queue, a snapshot would have to know that none of the rank's commands has made one.
