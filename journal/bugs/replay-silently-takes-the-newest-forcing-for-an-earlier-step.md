# A replay silently takes the newest forcing for an earlier step

- Status: open
- Test: `tests/bugs/rollback/replay-silently-takes-the-newest-forcing-for-an-earlier-step`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1. docs/undo.md (Limits) admits a file that "was absent when the job looked", but no script, line of open.tsv or known issue has it, and listings are not named.
- Shows: a rank reads the newest file of a directory (`ls -t | head -1`, a glob). The feed adds the next, and the rank reads that. A node is lost. The replay uses the later file for both steps: "friday friday", status 0, no word.
- Repeats: 3 of 3; the control (no loss) is right.
- The tester's cause: (read) crates/state/undo/src/inputs.rs notes only files that are opened, and both are unchanged. Nothing notes a listing.
- The tester's idea for a fix: no record of listings is needed for most of it. A file that the job has read, that it did not make, and that was born after the snapshot, calls for a new snapshot. Stop a rollback across it only if the job had listed its directory before that birth, and warn otherwise.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)
