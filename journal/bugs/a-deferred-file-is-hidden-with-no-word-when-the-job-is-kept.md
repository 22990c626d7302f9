# The user's own file stays hidden in the journal of a kept job, and goes when that is given up

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-deferred-file-is-hidden-with-no-word-when-the-job-is-kept`
- Rank: 2 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out. A rollback destroys no bytes: they go, synced, to `undone-N`, until rewritten equal; `run` prints where.
- Shows: no line names `out/notes`. Deleting the directories that recovery.md names for giving a job up destroys its only copy
- The tester's cause: crates/state/undo/src/deferred.rs:21 says nothing, and `close` in crates/daemons/console/src/protection.rs returns early for a kept job
- The tester's remedy: name each deferred file at once; return them whenever `run` ends, and let `resume` defer them again
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the rollback names the files that wait, and where. A kept job's stay there until it is resumed. See [planned rollbacks](../planned-rollbacks.md).
