# After a rollback, standard output still has one result twice and lacks another, if the lines carry a time

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/results-with-a-time-in-them-are-still-lost-from-the-output`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a manager that prints results as they arrive, each with its duration)
- Promise: R1, R15; the old manual's `undo.md`: "Each stream has every line of the surviving course once"
- Shows: expected both tasks on standard output. Got "result of task 1" twice, none for task 2, and status 0. This is rollback-prints-one-result-twice-and-another-never, which is marked fixed, with a time added to each line.
- Repeats: 2 of 2 runs on a copy of the lead's binary of 14:16, which has cb4cab9; the control is right. The release is wrong too. Build c, before cb4cab9, is right.
- The tester's cause: `Replay::decide` in crates/tools/cli/src/run/output/replay.rs takes any new line in a spare one's place for its second version, and prints it only if the old one comes again byte for byte (read).
- The tester's idea for a fix: no guess can be right for both this and a log with times. Cut the output back where it is a file or a spool. Otherwise reopen the bug, and correct the old manual's `undo.md`.
- Found by: tester-fixes3 (a model)

The cause was as read, and no matching can mend it. Standard output that is a file of its own is now cut back with the job, and what is cut is set aside with the job's other files.
`attach` does the same, or leaves the undone lines out (`attach-shows-an-abandoned-result-in-place-of-a-real-one`). A pipe is still open: `timed-results-that-change-places-are-missing-from-a-pipe`.
It costs a restart of `tail -f` at each rollback. [Matching replayed output](../matching-replayed-output.md) has the options.
