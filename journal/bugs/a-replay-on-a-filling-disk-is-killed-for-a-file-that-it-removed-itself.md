# A replay on a filling disk is killed for a file that it has removed itself

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-on-a-filling-disk-is-killed-for-a-file-that-it-removed-itself`
- Rank: 2 (model-labelled)
- Group: given-way
- Found by: a tester (a model)
- Promise: A job that loses a node ends as an undisturbed run does. The journal gives way before the job's writes fail, and a new snapshot follows. Only another process's change stops a replay.
- Shows: A disk has 150 MB free. A job writes a new restart file, removes its last, writes 60 MB of history and loses a node. With the bytes that the rollback has set aside, the replay comes below the reserve, and the journal gives way. The job is then ended with 1 and not kept, because "another process has made or changed restart.1". None has, and no write has failed. A seeded mpi4py job met this when another process took the room.
- Cause: `room::give_up` in state/undo removes the journal's link to the old file, and `Journal::departure` then takes its name for changed. `Restored::at_name` has an arm for this case, which does not suffice; why was not traced. A file that was only renamed passes.
- Repeats: 3 of 3 at 40c9f99f; the control is right.

## The fix

`own_names::disturbed` knew an older file only by the journal's link to it. Without the link, the removed file seemed a new one that held more bytes than the job had written. The record of its name now says that it is older.
The first guess was that another file had got its number. That was not this script's cause, but [is a bug too](a-replay-on-a-filling-disk-is-killed-for-a-new-file-with-an-old-ones-number.md).
