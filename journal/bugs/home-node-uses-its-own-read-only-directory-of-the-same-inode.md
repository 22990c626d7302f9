# A home node takes another disk for a read-only --files directory if their tops have one inode number

- Status: fixed
- Test: `tests/bugs/files/served/home-node-uses-its-own-read-only-directory-of-the-same-inode`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a read-only data disk that is local to each node; the script needs root to mount)
- Promise: F15, F1 (X34 excuses it)
- Shows: expected both ranks to read the file that `run` sees, as they do if the directory is writable. Got "new" and "old", and status 0. The tops of all ext4 disks have inode 2, so this is no rare match.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/home/share.rs:43 and :61 fall back on the inode number alone when no marker can be written (read; the control agrees).
- The tester's idea for a fix: compare the file system's id and the directory's times of birth and change as well, and mount it on any doubt.
- Found by: the known tester (a model)

## The fix

The cause was as read. The inode's number and time of change must match, and the node must have the directory from the same device of the same boot, or from a file server. Times and the file system's id alone, as proposed, agree on cloned disks. A read-only data disk that each node has a copy of is therefore mounted from the console.
