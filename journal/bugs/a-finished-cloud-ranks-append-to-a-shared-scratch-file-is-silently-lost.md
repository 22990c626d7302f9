# A finished cloud rank's append to a shared scratch file is silently lost

- Status: open
- Test: `tests/bugs/moves/a-finished-cloud-ranks-append-to-a-shared-scratch-file-is-silently-lost`
- Rank: 1 (model-labelled)
- Kind: lost data, with status 0
- Takes: plain use. Home's nodes share `$TMPDIR`, one rank has moved, ranks append to one file there in turn, and rank 0 copies it to the job's directory after the other has ended, as a wrapper script's stage-out does
- Promise: docs/moving.md: "The job stops if a rank reads while the copies differ"
- Shows: status 0, no message, and the copied results lack the cloud rank's line
- Repeats: 4 of 4 (twice with `LATER=0`); the control passes (1 of 1)
- The tester's cause: 03d27dbb lets the cloud rank append to its twin. Once that rank has ended, its twin no longer counts, and home's older one is read as the only copy (read, not proved). A rank that leaves an elastic job probably does the same
- The tester's idea for a fix: record on the shared disk who wrote a twin last, and stop a reader if that copy has gone. Or write twins through to the shared disk when they are closed
- Regression: yes, against e5f3701a, which stops the job at the append with the cause. 3256a696 loses the line in the same silent way
- Found by: a review tester (a model)

## Why it is open

No fix has been tried. Undoing 03d27dbb would bring back two holders of one `flock`, and stop every job whose parted ranks stage one input.
