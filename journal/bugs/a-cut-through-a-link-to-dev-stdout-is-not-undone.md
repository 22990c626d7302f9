# A command's cut of a file through a link to `/dev/stdout` is not recorded, and another process is blamed

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-cut-through-a-link-to-dev-stdout-is-not-undone`
- Rank: 3 (model-labelled)
- Group: unseen
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: unusual
- Promise: A rollback restores bytes, size, time, mode, owner, attributes, names and inode numbers that ranks or their commands changed.
- Shows: the old bytes are not saved, and the rollback is refused with 75. With `/dev/stdout` by name it runs
- The tester's cause: crates/library/watch/src/thread.rs:178 translates `/proc/self` and its aliases only at a path's start. Behind a link they lead to the keeper's own descriptors
- The tester's remedy: walk links one by one, and translate at each step
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

Behind a link, `/dev/stdout` led to the keeper's own. An `open` that cuts or makes a file now follows its last links one by one. See [the design](../gaps-in-the-rule-on-inputs.md#what-was-not-seen).
