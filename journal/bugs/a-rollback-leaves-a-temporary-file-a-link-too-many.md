# After a rollback a temporary file has one hard link too many

- Status: fixed
- Test: `tests/bugs/files/temporary/a-rollback-leaves-a-temporary-file-a-link-too-many`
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
- Cause: the undo journal has no record of a name in a temporary directory, so it took the file for new, and renamed its later name into `undone-1`
- Fix: `Aside::take` copies every file that has another name, and removes the name. That costs the file's size on the disk
- Wrong guess: to compare link counts when placing. A patch that did so parted the file from a link that another process had made, and missed files that the rank had only read
