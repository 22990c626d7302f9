# A synced update of a file that was just renamed lands in a new file under the old name

- Status: fixed
- Test: `tests/bugs/files/served/update-of-a-just-renamed-file-lands-in-a-new-one`
- Rank: 2 (model-labelled)
- Kind: lost data, false success
- Takes: an unusual case (a cloud rank opens a file for writing, without O_CREAT, within a second of its last use, just after another rank renamed it with no message between)
- Promise: F4, F9
- Shows: expected ENOENT, or the update in the renamed file. open, pwrite, fsync and close all succeed; the file lacks the update, and the old name has come back as a file with a hole and those 4 bytes. Status 0.
- Repeats: 3 of 3 runs; the control (the open comes before the rename) 0 of 3
- The tester's cause: crates/state/files/src/remote/opening.rs:140 (read). A write-only open from the cache is sent home as a Create, though the program did not ask to create, and the answer is not compared with the inode. That is harmless only for O_CREAT with O_TRUNC or O_APPEND. The node's inode then has a handle to another file, which later calls on it use (inodes.rs:102).
- The tester's idea for a fix: wait for home unless the open truncates or appends, and check the answer's number.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: An open goes ahead only through a handle that home already has for that very file. Any other waits, and home checks the file's identity. See [naming files by identity](../naming-files-by-identity.md). An open is never sent as a create.
- Cost: One round trip for the first reopening of a file that the node has just made, and for each reopening on NFS.
