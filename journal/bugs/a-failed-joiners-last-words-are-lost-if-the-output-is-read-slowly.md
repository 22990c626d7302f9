# What a failed joiner printed is silently lost if the job's output is not read for 10 s

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-failed-joiners-last-words-are-lost-if-the-output-is-read-slowly`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (`run | less`, and a joiner that fails on a node that has no other rank)
- Promise: O3 ("when nobody reads the output, ranks block")
- Shows: the joiner writes 2,000 lines and exits, while the reader is busy for 25 s. Expected all of them, as after 3 s. Got from 1 to 510, and no word of the rest. A fixed-size job that aborts lost nothing in the same way (one run).
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/agent/src/job.rs:168 waits 10 s for the last output of a node that has left the job, and ignores the time-out (read; the control agrees). Nor does the job's end wait for that node: with 3 s and an end at once, 1,404 lines came (one run).
- The tester's idea for a fix: wait for as long as the console answers, keep the node in the job until its output is taken, and say so when output is given up.
- Found by: the known tester (a model)

## The fix

- Cause: a node that had left the job gave its last output 10 s.
- Fix: it waits for as long as the console answers.
