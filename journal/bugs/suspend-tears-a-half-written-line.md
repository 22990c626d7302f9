# `suspend` tears a half-written line in two, with another rank's line between

- Status: fixed
- Test: `tests/bugs/recovery/kept/suspend-tears-a-half-written-line`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: Output comes in whole lines up to 1 MiB, in each rank's order; a closed pipe ends the job. Resumed output begins at the snapshot, and input follows what the first `run` had got.
- Shows: Status 0 and `rank 0 energy 10`, `rank 1 energy 1111.25`, `00.25`. Due: `rank 0 energy 1000.25`.
- Cause: console/src/supervise.rs:72 closes a kept job's transcript like a finished one's, so output/lines.rs:195 prints each unfinished line. The directory has none of them.
- The tester's remedy: Save each stream's state at the snapshot, unfinished lines included, with the snapshot. Start `resume`'s printer from that.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: a kept job's transcript is not flushed, and `resume` goes on from it. See [the console's record](../the-consoles-record.md)
