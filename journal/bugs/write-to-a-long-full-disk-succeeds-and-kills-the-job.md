# A cloud rank's write succeeds on a disk that has been full for seconds, and the job is then killed

- Status: fixed
- Test: `tests/bugs/files/served/write-to-a-long-full-disk-succeeds-and-kills-the-job`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (others fill home's disk slowly, while a cloud rank has a file open and does not write)
- Promise: F10
- Shows: expected ENOSPC or a short write, which the program handles. The write returned in full, 5 s and a barrier after the disk filled, and run ended the job with 1.
- Repeats: 3 of 3 runs; the control (a new file is opened first) 0 of 3
- The tester's cause: crates/state/files/src/remote/writing.rs:65 (read). The node's share of the free space is whatever its last open or write was told, however long ago. Neither time nor messages put it in doubt. remote/naming.rs:51 uses it too.
- The tester's idea for a fix: let the share expire like other knowledge, so that the first write after a pause waits for home.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: A node with a file open for writing asks for its room each second, and every lookup tells it too. Letting the figure expire was rejected: each line of a slow log would wait for home, and block in a cut.
- Cost: One call a second from such a node, which nobody waits for.
