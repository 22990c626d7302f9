# A lost `run` drops lines from before the snapshot, and `resume` never prints them

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-lost-run-drops-lines-from-before-the-snapshot`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Output to `run`'s own file is cut back; a pipe of its own gets only lines that a safe snapshot covers, and all at the end. Resumed output begins at the snapshot, and input follows what the first `run` had got. SILENT: a lost `run` takes its held lines; a node drops shelved images early if short of room.
- Shows: With a slow reader, `run` is killed while it releases covered lines. `resume` gives 0 with no warning, and most of 20,000 lines never appear.
- Cause: A snapshot becomes safe, and the older one goes, before console/src/protection.rs:177 gives out the lines that it covers. They are only in memory.
- The tester's remedy: Store held lines in the journal before the mark is confirmed, and have `resume` print what was not given out.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: held lines are in the record, with a count of the bytes given out. `resume` gives the rest. See [the console's record](../the-consoles-record.md)
