# A rollback leaves the System V segment that a moved rank made, and the replay adds to it again

- Status: open
- Test: `tests/bugs/images/a-replay-finds-a-system-v-segment-of-the-abandoned-timeline`
- Rank: 2 (model-labelled)
- Group: namespaces
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. Nothing from an abandoned timeline arrives afterwards, and a returning node does no harm. `--ranks-per-host K` gives each host its own name, temporary directories, keys and queues; with 1, no rank is tied.
- Shows: under `--ranks-per-host 1`, a cloud rank's first `shmget(key, IPC_CREAT)` comes after the snapshot. After a loss its total is 10, not 5. Status 0.
- The tester's cause: crates/library/interpose/src/ties.rs:34: a moved rank never reports what it makes, and one with no earlier object has no IPC namespace. So nobody removes it.
- The tester's remedy: give every restored host an IPC namespace.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
