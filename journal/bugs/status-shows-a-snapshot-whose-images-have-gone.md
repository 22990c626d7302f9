# `status` calls a snapshot safe, or a job kept, though its images are gone

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/status-shows-a-snapshot-whose-images-have-gone`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a fixer (a model)
- Promise: `status` shows the safe snapshot, and says how to resume a job that is kept.
- Shows: The images are removed from every holder's disk. `status` says that the snapshot is safe, and later that the job is kept and how to resume it.
- Cause: `status` repeated the log. That strikes a lost node from the holders, also after `MPI_Finalize`, but knows nothing of a living node's disk.
- Fix: `status JOB` asks the job's holders which images they have, and plain `status` does so for each shelved job. A snapshot that they cannot make whole is shown as gone. The log is read again before that is said, since a snapshot that was just replaced goes too.

A node that gives no answer within a second counts as having its images. Only names are listed: reading every byte would take minutes, and a fetch does that.
