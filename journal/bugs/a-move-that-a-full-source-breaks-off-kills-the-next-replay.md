# After a move home fails on a full scratch disk, the next replay is killed

- Status: fixed
- Test: `tests/bugs/sites/disks/a-move-that-a-full-source-breaks-off-kills-the-next-replay`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: crash
- Trigger: unusual
- Promise: A failed check or broken stream refuses the move with its cause, and the rank runs on. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: The replay makes its own temporary file again, and is stopped: it "stayed on a node that it has left". Status 137.
- The tester's cause: The broken move seems to leave the rank's newer files on its first node, where crates/state/temporary/src/left_behind.rs:111 takes them for files that stayed (read).
- The tester's remedy: Remove what an arriving copy has placed whenever it never runs.
- Repeats at 953f10fe: 3 of 3; control right 1 of 1
- Cause and fix: The files that an image places are recorded as staged inputs until the copy runs, and the first node reported them so. Those of a copy that has never run now count as a rank's, in reports and in the census. They are not removed at the refusal, since one may have replaced the original.
