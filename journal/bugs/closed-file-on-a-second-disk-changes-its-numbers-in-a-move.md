# A closed file on a second file system in the job's directory gets other device and inode numbers in a move

- Status: fixed
- Test: `tests/bugs/migration/open-files/closed-file-on-a-second-disk-changes-its-numbers-in-a-move`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a disk mounted below the job's directory; the script needs root for that)
- Promise: F12, V2 (X31 excuses it)
- Shows: expected the same `stat` before and after. Got 188:2 and then 65024:3676254489389563906.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/identity.rs:339 makes rules only for the working and served directories' own devices, and for open and temporary files (read).
- The tester's idea for a fix: let the mount give each file's device and inode at home, and show those.
- Found by: the known tester (a model)

A device had one rule, and a mount shows all of home's devices as one, with a mark in the upper half of the inode number. Now `run` names the mount points in the job's directories, each gets a rule, and a file takes the rule whose mark is nearest to its own. That needs no change to the mount.

Not covered: a closed file on a Btrfs subvolume, or behind a link to another file system, or on a disk that is mounted after the job began. None of those is in the list.
