# A replay runs under another process's `mkdir` lock, and removes it

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-takes-another-processs-lock-directory`
- Rank: 2 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out.
- Shows: the job released its lock after the snapshot and another process took it. Both then hold it, and the replay removes it, with status 0
- The tester's cause: crates/state/undo/src/clash.rs:261 ("a directory that stays takes no harm, whoever has made it") and restore.rs:200
- The tester's remedy: compare directories by identity and birth, as files are, and refuse the rollback
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: directories are compared by birth. See [planned rollbacks](../planned-rollbacks.md).
