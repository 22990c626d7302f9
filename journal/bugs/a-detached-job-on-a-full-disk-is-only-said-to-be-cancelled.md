# A detached job whose disk is full for a moment is ended, and all that anyone is told is "it was cancelled"

- Status: fixed
- Test: `tests/bugs/sites/disks/a-detached-job-on-a-full-disk-is-only-said-to-be-cancelled`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (the disk of the job's directory is full while a rank prints)
- Promise: O6, O3; the old manual's `epochs.md` (`status JOB` shows "the cause of its end"); the old manual's `commands.md` gives 143 for a job that was cancelled
- Shows: the job prints its 2,000 lines of results after `MPI_Finalize`. Expected them once there is room again, or at least the cause. Got none of them, status 143 and "it was cancelled" from `attach` and `status`, as if a colleague had run `cancel`. Nothing anywhere names the disk. `attach` also waits 15 s first.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: `Book::write` (crates/tools/cli/src/run/book.rs:78) drops the chunk and marks the book broken, and run/supervise.rs:49 sends a plain cancel. The cause goes to the console's standard error, which is the same transcript (run/daemon.rs:232) (read). A partly written entry would also hide all later ones from the reader.
- The tester's idea for a fix: do not confirm a chunk that was not stored, and retry it, so that ranks block as they do when nobody reads. If the console gives up, put its cause into the log's record of the end.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: a failed write of the transcript became a plain cancel, and its cause went to the same transcript.
- Fix: the write waits 30 s for room, and the ranks' output with it. Then the job ends, and the log has the cause. A failed entry is cut off again, so that it hides no later one.
