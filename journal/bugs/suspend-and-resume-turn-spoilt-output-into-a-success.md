# After `suspend` and `resume`, a job whose pipe has undone lines exits with 0

- Status: fixed
- Test: `tests/bugs/recovery/kept/suspend-and-resume-turn-spoilt-output-into-a-success`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: Terminals and live pipes skip an equal replay and mark a differing one; a marker in a held stream makes `run` exit 1.
- Shows: `shrink --abandon` goes back past piped lines, and the replay differs. The job is later suspended and resumed. The statuses are 75 and 0, though the pipe has 16 steps twice with different values. Only the marker and a note show it.
- Cause: crates/daemons/console/src/supervise.rs:84 takes the larger of 75 and 1, and the kept directory does not record `is_spoilt` (read).
- The tester's remedy: keep every pending failure in the directory, and give it at the job's real end.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the record says that the output was spoilt, and `resume` exits with 1. See [the console's record](../the-consoles-record.md)
