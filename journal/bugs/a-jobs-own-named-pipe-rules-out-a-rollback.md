# A named pipe between a rank and its own command rules out a rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-jobs-own-named-pipe-rules-out-a-rollback`
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: an ordinary fault (a job that compresses its output through `mkfifo` and `gzip`)
- Promise: R1
- Shows: expected a rollback and status 0, as in the release. Got status 1: "it or its command called .../p0, and a replay would do so again". The job made that pipe, and nothing outside it ever opened it.
- Repeats: 3 of 3 runs at 6e8b354; the control is right in 1 of 1, and the release in 2 of 2.
- The tester's cause: `Peer::of_open` in crates/library/watch/src/call/contact.rs (30ffe1f) counts every named pipe, and keeper/src/witness.rs makes it irreversible (read). A job that does it in each step has no rollback at almost any time. A socket that the job itself has bound counts too (read).
- The tester's idea for a fix: leave out a pipe or socket that one of the job's own processes has made.
- Regression: yes
- Found by: the third tester of the fixes (a model)

## The fix

- Cause: every open of a named pipe for writing counted, whoever read it.
- Fix: a pipe counts at the first write after such an open, unless the rank or one of its commands has opened it just for reading (`Pipes` in `watch/src/call/contact.rs`). The open is too early to tell, since the writer may come first.
- Not taken: leaving out pipes that the job made. An outsider may read one, and would then be told twice.
- Cost: one more `statx` for each open for reading by a watched rank that writes its files directly.
- Limits: a pipe between two ranks, one that is opened only with `O_RDWR`, and a socket that the job bound still count. A pipe that is opened and never written does not, nor one that both the rank and an outsider read.
- Other tests: `a_named_pipe_counts_unless_the_rank_reads_it_too`.

That fix has since been [deleted](../effects-outside-the-job.md#what-the-job-takes), since its last limit was a wrong answer. Such a job gives `--may-repeat` with the pipes' directory, as the script now does.
