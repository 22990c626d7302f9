# A job ends without waiting for a failed joiner's output, and the rest is silently lost

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-job-ends-without-waiting-for-a-failed-joiners-output`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (a joiner fails on a node with no other rank, and the job ends while its output is a few seconds behind)
- Promise: O3
- Shows: the joiner writes 2,000 lines, and the reader is busy for 3 s. Expected all of them. Got 1,294 to 1,946, and no word of the rest. It is the second half of `a-failed-joiners-last-words-are-lost-if-the-output-is-read-slowly`, whose script does not show it: a fix of the 10 s time-out alone leaves this one.
- Repeats: 3 of 3 runs (a race; each run has up to five tries); the control is right in 2 of 2, with ten tries.
- The tester's cause: a refused joiner's node is not one of the job's, so the job closes and `run` exits without it (inferred; see that bug's README).
- The tester's idea for a fix: keep the node in the job until its output is taken, or have the console finish the output streams that are open before it exits.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: the job closes without the failed joiner's node, and the console then exited.
- Fix: before it exits, the console waits for the open output streams of nodes that have no seat, while those answer.
- Not taken: keeping the node in the job, which would make a refused join wait for a node that may be the cause of the refusal.
