# After a rollback on NFS, a job script's later lines go to a deleted file

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-rollback-on-nfs-sends-the-scripts-later-lines-to-a-deleted-file`
- Rank: 1 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Promise: Other processes' changes stay, and a rollback destroys no bytes.
- Shows: A script has a log open, as after `exec >>log`, and a rank appends to it too. A cloud node is lost. What the script writes after the job succeeds and is nowhere. Status 0, no warning, on NFS 3 and 4.2.
- Cause: On a network disk `Users::of` says `Unknown`, so `may_be_read` in crates/state/undo/src/renewal.rs gives the name of every older file that the job has changed to a copy. It does so even for a writer on the host of `run` (read).
- Repeats: 3 of 3 at 85f2a334; the control is right, and so is 953f10fe.

## The fix

On a network's disk the console now looks through `/proc` for writers on its own host, where a job script runs. Their file stays in place. If it is new, or must go to a copy for a lost node's sake, the rollback is refused, as on a local disk.
A writer on another client, or of another user's, still cannot be seen.
