# `attach` prints part of a job's output and exits with 0, with no word, if the stored output has lost its end

- Status: fixed
- Test: `tests/bugs/operations/jobs/attach-exits-with-zero-on-output-that-is-cut-short`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: `attach` gives all output and the status, also after the end. It exits with 1 if it cannot read the output.
- The tester's cause: `Reader::read` (crates/tools/cli/src/run/spool.rs) takes any entry that it cannot decode for one that is still being written. After 15 s with no `Exit` entry, `attach` (run/attach.rs) falls back on the log's status and says nothing. On a local disk the transcript is never synced, not even at its end (`commit`, `finish`), so a power cut can leave it short.
- The tester's idea for a fix: If the spool is finished and has no `Exit` entry, say that the output is cut short and exit with 1, as for a forgotten job. Sync the transcript before `finish`.
A detached job prints 200,000 lines and succeeds. The script then truncates its transcript, which stands in for the power cut.
`attach` waits for 15 s, prints about 80,000 lines, writes nothing to standard error and exits with 0.
It showed in 2 of 2 runs, and the control is right. The last release has it too.

Both of the tester's ideas were taken. A console syncs the transcript before it marks the spool finished, at the cost of one sync at the job's end. If a finished spool has no last entry, `attach` says that it is cut short and exits with at least 1.
An unfinished one belongs to a job whose consoles all died, and keeps the log's status.
