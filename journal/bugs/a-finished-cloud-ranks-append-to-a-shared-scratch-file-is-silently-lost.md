# A finished cloud rank's append to a shared scratch file is silently lost

- Status: fixed
- Test: `tests/bugs/files/temporary/a-finished-cloud-ranks-append-to-a-shared-scratch-file-is-silently-lost`
- Rank: 1 (model-labelled)
- Kind: lost data, with status 0
- Takes: plain use. Home's nodes share `$TMPDIR`, one rank has moved, ranks append to one file there in turn, and rank 0 copies it to the job's directory after the other has ended, as a wrapper script's stage-out does
- Promise: The old manual's `moving.md`: "The job stops if a rank reads while the copies differ"
- Shows: status 0, no message, and the copied results lack the cloud rank's line
- Repeats: 4 of 4 (twice with `LATER=0`); the control passes (1 of 1)
- The tester's cause: 03d27dbb lets the cloud rank append to its twin. Once that rank has ended, its twin no longer counts, and home's older one is read as the only copy (read, not proved). A rank that leaves an elastic job probably does the same
- The tester's idea for a fix: record on the shared disk who wrote a twin last, and stop a reader if that copy has gone. Or write twins through to the shared disk when they are closed
- Regression: yes, against e5f3701a, which stops the job at the append with the cause. 3256a696 loses the line in the same silent way
- Found by: a review tester (a model)

## The fix

- Cause: not the twins. A `$TMPDIR` that a node lacks is made for the job, in its mount namespace. The agent reached that through one of its ranks, so once they had ended it reported no file there at all.
  Any finished rank's file then looked absent or old, and the node counted as [finished](../../docs/reference/statuses.md#of-a-job) although it held such files.
- Fix: the agent goes through the job's mount process, which lasts until the job leaves the node. The reader is now stopped with the cause, and a file that only the finished rank wrote is fetched.
- Not tried: to serve a shared scratch disk as `--files` does. Every private temporary file would cross to home, and wait through a cut.
- Cost: none.
