# A stat in a cloud makes a right replay fail at its end

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `fed-files`
- Rank: 2 (model-labelled)
- Kind: false failure; by the code, a longer job is ended two hours after the rollback
- Takes: a model that waits for each forcing file. Cloud ranks read some just before a snapshot, and `stat` them (or run `ls -l`) just after it, within 5 s in all. Then a new file and a lost node
- Promise: R1; the old manual's `undo.md`: "A model that waits for each file is not affected"
- Shows: "job j failed: its replay found s9_v1 too soon, and has not read s0_v1 as the job did", status 1, with right results. No rank read s0_v1 after the snapshot
- Repeats: 2 of 2, and 4 of 4 in near variants; the control passes, and so does a pause of 6 s before the snapshot. Variants with only two or three files pass
- The tester's cause: `Volume::keep_open` (remote/standing.rs) sends the mount's own `Request::Open` beside the lookup of a file that was lately opened. Home records a `Call::Read`, and `Course` demands it of the replay. Read from the code
- The tester's idea for a fix: mark the mount's own opens, and do not record them as reads. Any other read that depends on time fails the job likewise: one that a passing flag file had caused did, 2 of 2
- Regression: yes: 3256a696 exits with 0
- Found by: the review tester of locks, feeds and scratch (a model)

## The fix

The cause was as read. The mount's own open now carries `O_PATH`, which the journal does not take for a read. A rank's open is sent and noted as before. It costs nothing.

[The read that a flag file caused](a-read-that-a-passing-flag-caused-fails-a-right-replay.md) has its own page.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's does change, so a new snapshot follows. A rollback before that stops and names `--feed`, and with that option it runs. Such a stop is no bug: a job whose replay would be wrong makes the same calls.
