# A rollback leaves a POSIX message queue with its undone messages, so the replay has each twice

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-finds-a-message-queue-of-the-abandoned-timeline`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. Nothing from an abandoned timeline arrives afterwards, and a returning node does no harm. `--ranks-per-host K` gives each host its own name, temporary directories, keys and queues; with 1, no rank is tied.
- Shows: under `--ranks-per-host 1`, a rank makes a queue after the snapshot and sends one task. After a loss it holds two. Status 0, and no word.
- The tester's cause: crates/library/interpose/src/system_v.rs:158, `mq_open`, reports no `Made`, and counts as no effect outside the job.
- The tester's remedy: give every small or restored host an IPC namespace, which goes with its timeline.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The replay [has an IPC namespace](../a-moved-ranks-numbers.md#keys), and does not find the queue. That left a stop, since any use of a queue counted as an effect outside the job.

The keeper now passes over a queue that has the suffix of a small host with one rank, if it is empty and younger than the snapshot at its first use. So no snapshot needs to know which queues the rank's commands
have made: an older one counts as before. So does any under `CAUSEWAY_NEW_IDS`, whose replay may have no namespace, and any on a whole node, where a process outside the job may know the name.

A first version compared nanoseconds, and failed four runs of six: a queue's times are whole seconds. So an empty queue that only a command had opened, in the snapshot's own second, is taken for a younger one.
The replay then lacks that queue, but no message.
