# On NFS, an unlinked scratch file keeps a replay behind, so a later `STOP` file fails the job

- Status: fixed
- Test: `tests/bugs/sites/nfs/an-unlinked-scratch-file-on-nfs-keeps-a-replay-behind-for-good`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Promise: Inputs are held to the lost course only until the replay has caught up, and a temporary file may have another name.
- Shows: A rank makes, unlinks and writes a file, and the job rolls back over that. After new work and a new snapshot, `STOP` ends the job with 1: its results "cannot be trusted". So it is for a rank at home or in a cloud, and on NFS 3 and 4.2. On a local disk it is right.
- Cause: The write is recorded under the `.nfs` name, which `goals` in crates/state/undo/src/inputs/progress.rs makes a goal. The file of the replay gets another such name (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows on 953f10fe too.

## The fix

A file with no name of its own is no goal, since no other process can have seen it.
