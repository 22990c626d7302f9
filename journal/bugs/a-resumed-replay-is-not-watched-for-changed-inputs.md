# A resumed replay that sees a changed input before it has caught up succeeds

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-resumed-replay-is-not-watched-for-changed-inputs`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A replay that sees a changed input before catching up is kept for `resume --feed`, or fails.
- Shows: The job found no `STOP`, printed on, and lost its `run`. The resumed replay finds `STOP` at that point, and gives 0. After a lost node the job is stopped.
- Cause: The counts of undone lines are only in the console's memory (console/src/output/arrears.rs:14). With none, protection.rs:497 ends the watch before any rank runs.
- The tester's remedy: Store each rank's progress in the journal, or keep watching where it is unknown.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the counts of lines are in the record. See [the console's record](../the-consoles-record.md)
