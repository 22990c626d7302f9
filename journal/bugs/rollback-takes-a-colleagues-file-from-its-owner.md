# A rollback silently replaces a colleague's file by a copy that its owner and the project can no longer read

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-takes-a-colleagues-file-from-its-owner`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a user other than root; since the snapshot the job has renamed or removed an input that another user owns, in a project's directory)
- Promise: R1, R12; the old manual's `undo.md`, Files ("It is back under its old name. A file has its old inode number")
- Shows: the job renames a colleague's `in/forcing.nc` (640, in a set-group-id directory of the project's), and a node is lost. Expected: the same file afterwards. Got: status 0 and no word, but it is a new inode with the job's user and that user's private group. The original is gone, and its owner gets "Permission denied". If the job's directory is itself set-group-id, only the owner and inode change (3 of 3).
- Repeats: 3 of 3 runs; the control (no loss) is right in 3 of 3
- The tester's cause: with `fs.protected_hardlinks = 1`, nobody may link another's file that they cannot write. crates/state/undo/src/disk.rs:81 then falls back to a copy, with only the mode and time (recorder.rs:367). The rollback sets the real file aside and puts the copy in its place (restore.rs:275), and the job's success deletes the real one (read).
- The tester's idea for a fix: undo a rename by renaming back, and carry out a removal as a rename into the journal, which needs no link. Where only a copy can be kept, give it the group, access lists and attributes, and warn. The same refused link ends the job if a directory that it renamed holds a colleague's unreadable file: "the old state of case/.swp could not be saved" (seen once). So does the new inode, if a cloud rank had the file open at the snapshot (seen once).
- Found by: the plain tester (a model)

## The fix

The cause was as read. A file that may not be linked is no longer copied. If the job renames it, the rollback finds it under its new name and renames it back. If the job removes it, no rollback can pass that call, and `run` says so by name. See [Whose change is it?](../whose-change.md).
