# A work file with a random name keeps a replay behind, so a later `STOP` file fails the job

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-lasting-file-with-a-random-name-keeps-a-replay-behind`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a tester (a model)
- Promise: Inputs are held to the lost course only until the replay has caught up, and a temporary file may have another name.
- Shows: A rank opens `NamedTemporaryFile(dir=".")` and keeps it to its end, and the job rolls back over that. After new work and a new snapshot, `STOP` ends the job with 1: its results "cannot be trusted".
- Cause: `excuse_drawn_names` in crates/state/undo/src/inputs/progress.rs lets a drawn name stand in only once the replay has emptied it again (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows on 953f10fe too.

## The fix

A drawn name that the replay keeps now stands in for a like one of the same rank's, as [one with another number](a-restart-that-is-written-by-the-clock-keeps-a-replay-behind.md) does. So the maker of each name of six bytes or more is noted too.
