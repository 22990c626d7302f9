# `leave` says done when its leaver was lost

- Status: fixed
- Test: `tests/bugs/mpi/elastic/leave-says-done-when-its-leaver-was-lost`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a fixer (a model)
- Promise: A leave that is done has left no unwritten file.
- Shows: The leaver is killed in its exit handler. `leave` gives 0, and only the job's end, perhaps days later, tells of it.
- Cause: The command reported the epoch, and never looked at how the leavers had ended.
- Fix: It reads the job's deaths afterwards. If a leaver is among them, the outcome is `incomplete`, with status 1 and the cause.
- A leaver's `MPI_Abort` was suspected of missing the job's status. That was not reproduced: the script's second job gives the abort's code. The survivors run on until then, as they do after a leaver's death.
