# After a rollback a temporary file has one hard link too many

- Status: open
- Test: `tests/bugs/files/a-rollback-leaves-a-temporary-file-a-link-too-many`
- Rank: 2 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run. The journal gives way before a job's write fails for room, and ranks do not see it in listings or link counts.
- Shows: the replay sees 3 links for 2, with status 0. The third is in `undone-1`
- The tester's cause: the rollback sets the later name aside by a rename. `place` (`checkpoint/src/temporary/placing.rs:150`) finds the file alike and keeps its inode, whatever its link count
- The tester's remedy: set aside a copy of any file that keeps another name; compare link counts when placing
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
