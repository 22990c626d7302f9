# A requeue loses a log that an overwritten backup holds

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-loses-a-log-that-an-overwritten-backup-holds`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: A job that Slurm runs again prints again what a `>` has emptied (the old manual's `deployment.md`). The manual now excepts a log that the script has put in a file whose name begins with the log's, which covers this script.
- Shows: A script makes a backup with `tar czf out.tar.gz out`, and runs the model with `>out`. After three allocations the first one's lines are in neither file, and Slurm says COMPLETED.
- Cause: Since 5b9366d1 `SeenFile::is_rotated` takes the backup for an archive, so the second allocation does not print the lines again. The third then overwrites the only copy. `cp out out.bak` passed for a rotation before too (read).
- Repeats: 2 of 2 at 2a7cea20. The control is right, and so is a build from before 5b9366d1.

## The fix

`5b9366d1` was undone.
