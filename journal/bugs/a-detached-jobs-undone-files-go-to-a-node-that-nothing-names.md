# A detached job's undone files go to a node that nothing names

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-detached-jobs-undone-files-go-to-a-node-that-nothing-names`
- Rank: 3 (model-labelled)
- Group: set-aside-elsewhere
- Found by: a tester (a model)
- Promise: No bytes are destroyed, and `run` names what is left at the end (the old manual's `undo.md`).
- Shows: A rollback sets 90 MB aside on a disk with 310 MB free, which is enough for the whole job. The job ends with 0 and names `undone-1`. On the login node that is a dangling link. The only copy is in `/var/tmp` of the compute node that had the console, and goes with that node's disk.
- Cause: `room::relieve` moves the bytes to the console's host, and neither the link nor `Protection::close` says which that is. Before 0e8ec1aa they moved only if the replay would not fit.
- Repeats: 2 of 2 at 3d6976fb; the control is right. It is a regression of 0e8ec1aa.

## The fix

The directory's name holds its host's, and the job's last notice gives the link's target. The name outlasts a change of console, which a notice alone would not. The bytes still go with that node's disk.
