# During a cut, `resume` passes over the newest snapshot and repeats lines that a pipe has had

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-takes-an-older-snapshot-while-a-cloud-is-cut-off`
- Rank: 1 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed. Output to `run`'s own file is cut back; a pipe of its own gets only lines that a safe snapshot covers, and all at the end.
- Shows: Status 0 and `day 1, day 1, day 2`, with no marker. All work since home's copy is undone, though the cloud's images are whole.
- Cause: console/src/kept/shelved.rs:88 falls back on any error, and takes 6 s of silence (images.rs:22) for a loss.
- The tester's remedy: Refuse, naming the silent holders, and go further back only at an option.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: `resume` takes only the newest snapshot, and its refusal names `--snapshot`. See [the console's record](../the-consoles-record.md)
