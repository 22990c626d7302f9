# A rollback misses the renames of a command in a container, and the replay destroys a restart file

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-misses-what-a-command-did-in-a-container`
- Rank: 2 (model-labelled)
- Group: unseen
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed.
- Shows: the rotation runs twice, and day 1's restart is gone, with status 0
- The tester's cause: crates/library/watch/src/thread.rs:176 resolves an absolute path among the keeper's mounts, where the container's leads nowhere, so the call counts as futile
- The tester's remedy: resolve paths through the caller's root; count a caller with other mounts or another root as hidden
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The keeper resolved the container's paths among its own mounts. A change whose path leads the two to different files now rules a rollback out until the next snapshot, and `run` says so at once. See [the design](../gaps-in-the-rule-on-inputs.md#what-was-not-seen).
