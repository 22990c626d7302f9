# A replay silently takes the newest forcing for an earlier step

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `newest`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1. The old manual's `undo.md` (Limits) admits a file that "was absent when the job looked", but no script, line of open.tsv or known issue has it, and listings are not named.
- Shows: a rank reads the newest file of a directory (`ls -t | head -1`, a glob). The feed adds the next, and the rank reads that. A node is lost. The replay uses the later file for both steps: "friday friday", status 0, no word.
- Repeats: 3 of 3; the control (no loss) is right.
- The tester's cause: (read) crates/state/undo/src/inputs.rs notes only files that are opened, and both are unchanged. Nothing notes a listing.
- The tester's idea for a fix: no record of listings is needed for most of it. A file that the job has read, that it did not make, and that was born after the snapshot, calls for a new snapshot. Stop a rollback across it only if the job had listed its directory before that birth, and warn otherwise.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

The cause is as read. A directory's first listing in an interval now leaves a record with the hashes of its names, from the filter at home and from the file server for a cloud. It is an obstacle if the job has read a file
which that listing lacked, or one below a directory which it lacked, and did not make that name itself. Files that the job does not read may come and go.

That first stopped the rollback, which ended every job with a steady feed. Now a new snapshot follows, and after a rollback [the job fails only if its replay passes over a file](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md).

Other test: `a_file_that_came_after_a_listing_counts_if_the_job_has_read_it`.

It costs one more listing of each listed directory in an interval, and about 40 bytes a name. A job that polls for its next file by listing gets a snapshot after each.
One that polls by `stat` or `INQUIRE` is not affected.

| Option | Verdict |
|---|---|
| The file's time of birth | A feed that moves a file in from elsewhere keeps it |
| Its change time | `chmod` or a hard-linked backup would make an old input look new |
| Any change of a listed directory | A user who adds or archives a file beside the output would rule out the rollback |

What is left: a replay sees a new name too soon if the first course never read that file, and misses one that was listed, not read, and removed.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.
