# MPI_Abort silently drops a rank's buffered output, and its last words, if the output is read slowly

- Status: fixed
- Test: `tests/bugs/mpi/calls/abort-drops-buffered-output-if-it-is-read-slowly`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (a large `setvbuf` buffer, and a reader such as a pager that pauses for over 5 s)
- Regression: yes
- Promise: I1. The release flushed all of an aborting rank's output.
- Shows: of 40,001 lines that the rank printed before `MPI_Abort`, most never come, the last is cut in the middle, and the line with the cause is missing. Nothing says that output was dropped. The release gives all.
- Repeats: 3 of 3; the control (no pause) is right in 3 of 3, and so is the release with the trigger.
- The tester's cause: crates/library/endpoint/src/abort.rs (read). The 5 s alarm that guards against a held lock also ends a `write` that only waits for the reader. Streams that come later in the flush, files too, are then never flushed.
- The tester's idea for a fix: have the keeper take an aborting rank's output without waiting for the console, or set the alarm again while the thread is blocked in `write`. If the alarm does ring, say that output may be missing.
- Found by: the tester of the first fixes (a model)

## The fix

The timer looks every second, and its 5 s start again whenever standard output or error is full. One look at the end would not do, since a pipe that is read slowly has room now and then.
If it does give up on the flush, it says that output may be missing.

Cost: an abort waits for a reader that has paused, as in the release. A flush to a file that takes over 5 s is still cut short, with that line.
