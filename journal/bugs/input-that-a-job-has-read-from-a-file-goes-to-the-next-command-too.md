# Input that a job has read from a file goes to the next command too

- Status: fixed
- Test: `tests/bugs/operations/jobs/input-that-a-job-has-read-from-a-file-goes-to-the-next-command-too`
- Rank: 3 (model-labelled)
- Group: stdin
- Found by: a tester (a model)
- Promise: `run` stands in for `mpiexec`, which uses up what it reads.
- Shows: in `{ causeway run -n 1 cat; cat; } <deck` both get all lines. In `bash <script`, the shell runs the lines that the job has read as data.
- Cause: `InputFile::read` in `console/src/input/source.rs` reads by position, and nothing moves the shared offset.
- Fix: the first read of each piece moves the shared offset past it. Replays and summaries leave it alone.
- Repeats: 3 of 3 on a build from about f3e6ab47; the control is right, and so is the release at 953f10fe.
