# After a rollback another process's later writes go to a deleted file

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-sends-another-writers-later-lines-to-a-deleted-file`
- Rank: 2 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out. A rollback destroys no bytes: they go, synced, to `undone-N`, until rewritten equal; `run` prints where.
- Shows: a monitor had the job's new log open for appending. Its later line is written without error and is nowhere. Status 0, no warning
- The tester's cause: crates/state/undo/src/restore.rs:185 moves the open file to `undone-1`, the replay makes another, and room.rs `drop_replayed` deletes the first
- The tester's remedy: stop the rollback if another process has such a file open for writing, or let the replay's create reuse the inode
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the rollback is refused while another process has a new file open for writing. That shows only on a local disk. See [planned rollbacks](../planned-rollbacks.md).
