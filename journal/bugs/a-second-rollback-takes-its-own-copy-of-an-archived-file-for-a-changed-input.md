# A second rollback takes its own copy of an archived file for a changed input

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-second-rollback-takes-its-own-copy-of-an-archived-file-for-a-changed-input`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: crash
- Trigger: ordinary fault
- Promise: Finished output may be moved at any time. If it spans the snapshot, the replay finishes a copy under the old name.
- Shows: a replay writes to its copy of an archived file both before and after its first snapshot, and the archiver moves the finished copy too. A second node is lost before the replay has caught up. That rollback succeeds, and the job is then stopped with 75, since "another process has made or changed" the file. A random test with an archiver met this three times
- Cause (a guess): the first course's `Status` answer about that name stays in an earlier interval. `departure` in crates/state/undo/src/journal.rs holds it against the second rollback's copy, and does not ask `retrieves` as `check_inputs` does
- Repeats at 816ad26d: 2 of 2; control right 1 of 1
- Fix: a name that a later rollback has filled with such a copy is judged from that rollback on, by its own course. That rollback had checked the earlier course before it ran.
- Cost: one more survey at each of the console's looks, while such a name exists and the replay is behind.
