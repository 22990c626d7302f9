# On NFS, a lost node's unlinked file stays, and the replay cannot remove its directory

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-lost-nodes-unlinked-file-keeps-the-replay-from-removing-its-directory`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Promise: A fixed-size job that loses a node ends with the bits, files and output of an undisturbed run.
- Shows: A home rank has an unlinked scratch file open when its node is lost. The replay closes its own, still lists `.nfs0000...`, and gets `ENOTEMPTY` from `rmdir`. No warning, on NFS 3 and 4.2. If the job had made and listed the directory since the snapshot, the rollback is refused for that name (seen once).
- Cause: Only the dead client would have removed the hidden name. No record has it, so the rollback leaves it, and `make_room_for_strangers` in crates/state/undo/src/layout.rs takes it for the file of another process (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows on 953f10fe too.

## The fix

A rollback removes the hidden names of the files that the job has removed, or has written with no name, since the snapshot. They are known by their inode numbers, and no longer count as another process's.
It costs a listing of each changed directory on a network's disk. The name of a file that was removed before the snapshot, and not written since, still stays.

Removing them was not enough at first: the rollback took a written one for an older file, and gave its hidden name to a copy.
