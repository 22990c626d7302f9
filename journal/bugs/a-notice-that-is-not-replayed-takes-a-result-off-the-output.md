# A notice that the replay does not print takes a later result off standard output

- Status: open
- Test: `tests/bugs/rollback/a-notice-that-is-not-replayed-takes-a-result-off-the-output`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault (a rank that says "waiting for input", whose input is there in the replay)
- Promise: R1, R15; docs/undo.md: "Each stream has every line of the surviving course once"
- Shows: expected results 1, 2 and 3. Got 1 and 3, with status 0. Result 2 was written only once, after the rollback, and is only on standard error, after a note that calls it a new version of a line.
- Repeats: 2 of 2 runs on a copy of the lead's binary of 14:16, which has cb4cab9; the control is right. The release is wrong too. Build c, before cb4cab9, is right.
- The tester's cause: `Replay::decide` in crates/tools/cli/src/run/output/replay.rs keeps a place for the notice even after the line that followed it has been matched, and withholds the next new line (read). Any line that depends on the clock, such as "checkpoint written", can do the same.
- The tester's idea for a fix: once a member has matched a later line of its old course, give up the places of the lines before that. Short of that, withhold a line only if it equals the old one apart from its digits.
- Found by: tester-fixes3 (a model)

## Why it is open

Printing both versions closes this, and puts every step of a model's log on standard output twice; see [Matching replayed output](../matching-replayed-output.md). No matching can tell the two apart.
What is left to try is to cut the output back with the job where it is a regular file or a detached job's transcript.
