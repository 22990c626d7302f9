# linkat of an open file, by its descriptor, links a different file in a cloud

- Status: fixed
- Test: `tests/bugs/files/served/link-through-a-descriptor-links-another-file`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (linkat through /proc/self/fd, after the name under which the node last saw the file has gone to another)
- Promise: F1, F15
- Shows: expected the new name to lead to the open file. linkat returns 0, and the name leads to the newer file. Status 0.
- Repeats: 3 of 3 runs; the control (no name is reused) 0 of 3
- The tester's cause: crates/state/files/src/remote/entries.rs:52 (read). Only a file without a name is linked by its handle; any other goes by the last path seen, unchecked.
- The tester's idea for a fix: link by handle whenever the inode has one. fstat of an O_PATH descriptor (remote/inodes.rs:102) goes by the stale path too, and described another file in one try.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: There is one request for a link. It names the file by a handle if there is one, and else by a path whose identity home checks.
- Cost: None.
