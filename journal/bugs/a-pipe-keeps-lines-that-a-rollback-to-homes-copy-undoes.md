# A pipe keeps lines that a rollback to home's copy undoes

- Status: open
- Test: `tests/bugs/recovery/snapshots/a-pipe-keeps-lines-that-a-rollback-to-homes-copy-undoes`
- Rank: 2 (model-labelled)
- Group: piped-lines
- Found by: the design of [held output](../holding-output.md)
- Promise: A fault costs only time.
- Shows: A job prints a random number into a pipe, and a snapshot that only its cloud has lets the line go. The whole cloud is lost, and the replay from home's copy prints another number. The pipe has both with a marker between them, and `run` exits with 1. With a file in place of the pipe the job is right.
- Cause: A line goes once a safe snapshot covers it, but a safe snapshot need not outlive its cloud.

## Still open

No reader is told that the mixed stream is a success, and a program that repeats its lines loses nothing. `registrar --snapshots-at-home` narrows the gap to one transfer. Neither option below was built.

| Option | Why not |
|---|---|
| Hold each line until home's copy covers it | `run \| tee log` would be up to an hour late in every burst, and a dialogue would send every image across the link for each answer |
| Keep the job at the first line that differs | The line has gone, so no `resume` could mend the stream. The job's files would be unfinished too |
