# A rollback removes a directory in which another process works, so that process cannot write its result

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-removes-the-directory-in-which-another-process-works`
- Rank: 3 (model-labelled)
- Group: directories
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out. Finished output may be moved, compressed or packed at any time, and the archive stays whole.
- Shows: a post-processor in `day1` gets `ENOENT` for its new file, though the replay has made `day1` again. The job gives 0, with no word
- The tester's cause: crates/state/undo/src/restore.rs:227 removes the directory, and the replay makes another inode
- The tester's remedy: park the directory whole, and let the replay's `mkdir` bring it back; that would replace deferred files too
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a new directory is parked whole, and comes back within the replay's `mkdir`, or at the job's end. See [planned rollbacks](../planned-rollbacks.md).
