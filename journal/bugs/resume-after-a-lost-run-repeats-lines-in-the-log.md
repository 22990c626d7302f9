# After a lost `run`, `resume` leaves undone lines in the log file and repeats them, with no marker

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-after-a-lost-run-repeats-lines-in-the-log`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Output to `run`'s own file is cut back; a pipe of its own gets only lines that a safe snapshot covers, and all at the end. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: `run >>log` is killed. `resume j >>log` gives 0 and `day 1, day 2, day 2, day 3`. After a lost node each comes once.
- Cause: The file's size at the snapshot is only in memory (console/src/output/file.rs:18). start.rs:179 marks the present end instead.
- The tester's remedy: Store the file's identity and marks in the handover. Cut it back, or print a marker that says from where it no longer counts.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: `resume` knows the file by its inode number and its bytes, and cuts it back. See [the console's record](../the-consoles-record.md)
