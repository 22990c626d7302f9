# `set` fails, yet has switched the job to buffered sends

- Status: fixed
- Test: `tests/bugs/operations/jobs/set-fails-but-switches-the-job-to-buffered-sends`
- Rank: 1 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: In a cut, resizes are refused and crossing sends block or time out; neither reports success. In a cut, even one-way or during a move, no crossing send, `MPI_Bsend` or giving-only collective completes.
- Shows: `set j --sends buffered --snapshots 60` on an elastic job exits with 1 and names no change. A send then succeeds across a cut. `status` does not show the mode.
- The tester's cause: cli/src/set.rs:62 logs each option in turn, and stops at the first error.
- The tester's remedy: Make `set` one request and one record, or say what was changed.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

The cause was the tester's. Three requests became one, which the leader checks whole before it logs any part. One record for all three was not needed: a repeated request finishes the rest, and one that gets no answer exits with 4.
