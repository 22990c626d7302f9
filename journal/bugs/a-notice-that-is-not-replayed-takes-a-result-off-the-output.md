# A notice that the replay does not print takes a later result off standard output

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-notice-that-is-not-replayed-takes-a-result-off-the-output`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (a rank that says "waiting for input", whose input is there in the replay)
- Promise: R1, R15; the old manual's `undo.md`: "Each stream has every line of the surviving course once"
- Shows: expected results 1, 2 and 3. Got 1 and 3, with status 0. Result 2 was written only once, after the rollback, and is only on standard error, after a note that calls it a new version of a line.
- Repeats: 2 of 2 runs on a copy of the lead's binary of 14:16, which has cb4cab9; the control is right. The release is wrong too. Build c, before cb4cab9, is right.
- The tester's cause: `Replay::decide` in crates/tools/cli/src/run/output/replay.rs keeps a place for the notice even after the line that followed it has been matched, and withholds the next new line (read). Any line that depends on the clock, such as "checkpoint written", can do the same.
- The tester's idea for a fix: once a member has matched a later line of its old course, give up the places of the lines before that. Short of that, withhold a line only if it equals the old one apart from its digits.
- Found by: tester-fixes3 (a model)

The cause was as read: places were only counted, so the notice's stayed open for result 2.

Standard output that is a file of its own is now cut back with the job, and nothing is matched. On a pipe a member that is seen to be out of step with its old lines has nothing withheld
(`a-notice-that-is-not-replayed-takes-a-result-out-of-a-pipe`).
It costs a restart of `tail -f` at each rollback. [Matching replayed output](../matching-replayed-output.md) has the options.
