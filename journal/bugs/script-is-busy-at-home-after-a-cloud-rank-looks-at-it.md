# A script that a cloud rank closed before a barrier cannot be run at home: Text file busy

- Status: fixed
- Test: `tests/bugs/files/served/script-is-busy-at-home-after-a-cloud-rank-looks-at-it`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a cloud rank appends to a script or opens a program for update, closes it, and later runs or stats it while a home rank runs it)
- Promise: F1, F15
- Shows: expected status 0 on both ranks. Rank 0 gets ETXTBSY (126), though no process of the job has the file open.
- Repeats: 3 of 3 runs; the control (rank 0 appends) 0 of 3
- The tester's cause: crates/state/files/src/remote/opening.rs:173 (read). open_ahead() repeats the last open's flags beside any later lookup, also one for stat or exec, so the console opens the file for writing and holds it for a second.
- The tester's idea for a fix: do not open ahead for writing a file that has an execute bit.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Opening ahead is deleted. What home holds after a lookup is an `O_PATH` descriptor, which makes no file busy. An open that could write to an executable file waits, since home may refuse it.
- Cost: One round trip for the first reopening of a file that the node has just made, and for each reopening on NFS.
