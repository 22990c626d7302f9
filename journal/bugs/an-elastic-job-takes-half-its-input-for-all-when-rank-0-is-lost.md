# An elastic job that loses rank 0 takes half its input for all of it, and succeeds

- Status: fixed
- Test: `tests/bugs/mpi/elastic/an-elastic-job-takes-half-its-input-for-all-when-rank-0-is-lost`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: false success
- Trigger: ordinary fault
- Promise: An elastic job can succeed after outside kills, never after a crash or non-zero exit. Input continues at the same byte; output keeps order and whole lines.
- Shows: Rank 0's node is lost after 10 of 20 tasks. The new rank 0 reads a clean end of input, and the job gives 0.
- The tester's cause: agent/src/job/launch.rs:104 gives only member 0 the input, and the others `/dev/null`. A leave of that member is refused for this reason (membership/src/participant.rs:207), but its death is forgiven (event.rs:480).
- The tester's remedy: Do not forgive the reader's death while input is unread, or give the others an input whose reads fail.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The console fails the job if the dead reader had any input, or if any comes later. What the rank had read ahead cannot be known, and `scanf` takes a failed read for the end, so neither of the tester's remedies was enough. See [Closing a job](../closing-a-job.md).
