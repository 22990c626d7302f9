# A `gzip` that a rollback lets finish keeps the replay behind, so `STOP` stops the job with 75

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-gzip-that-a-rollback-lets-finish-keeps-the-replay-behind`
- Rank: 2 (model-labelled)
- Group: catching-up
- Found by: a tester (a model)
- Promise: A replay has caught up once it has done what the lost course had. A `STOP` file may then come, as in an undisturbed run.
- Shows: Home ranks pipe their logs into `gzip`, whose files are empty when a node is lost. The survivors' files in `undone-1` are whole archives. A `STOP` file long after the replay ends the job with 75, or with 1 if the job has finished by then. Cloud ranks' files stay empty, and their job passes.
- Cause: The rollback ends a home rank before its command, which sees the end of its input and writes what it held. Those bytes become a goal, which the replay meets only when `gzip` next writes (inferred from the files). Any filter that holds its output back, such as `sort`, should do the same.
- Repeats: 3 of 3 at 40c9f99f; the control is right.

## The fix

The tester's cause held: the keeper killed the rank, checked its reads, and only then killed its commands. It now stops all of them first, parents before children, so none sees another end.
Killing the children first was not tried, since the rank would then see their deaths and might write about them.
