# After a lost `run`, a line that spans the snapshot loses its first half

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-lost-run-drops-the-first-half-of-a-line`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Resumed output begins at the snapshot, and input follows what the first `run` had got. Output comes in whole lines up to 1 MiB, in each rank's order; a closed pipe ends the job.
- Shows: Status 0, and the log file has `34.5` for `energy 1234.5`.
- Cause: The unfinished line is only in the console's memory (console/src/output/lines.rs:52,204). The rank's image counts it as delivered, and kept/handover.rs:23 lacks it.
- The tester's remedy: Store each stream's mark in the journal before the snapshot counts as safe, and start `resume`'s printer from it.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: unfinished lines are in the record before the mark is confirmed. See [the console's record](../the-consoles-record.md)
