# A rollback leaves the System V segment that a moved rank made, and the replay adds to it again

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-finds-a-system-v-segment-of-the-abandoned-timeline`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. Nothing from an abandoned timeline arrives afterwards, and a returning node does no harm. `--ranks-per-host K` gives each host its own name, temporary directories, keys and queues; with 1, no rank is tied.
- Shows: under `--ranks-per-host 1`, a cloud rank's first `shmget(key, IPC_CREAT)` comes after the snapshot. After a loss its total is 10, not 5. Status 0.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a rank with no earlier object had no IPC namespace, so nothing removed what it made.
- Fix: a host's only rank [always has one](../a-moved-ranks-numbers.md#keys), which ends with its copy.
- Kept closed by: `tests/hosts/numbers.rs`
