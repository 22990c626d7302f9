# An agent that restarts between a job's creation and its start fails the job

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/agent-restart-just-before-a-jobs-start-fails-the-job`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (at the moment of a job's start)
- Promise: E16, E17
- Shows: expected the new agent to start the rank, as the old one does if it is only slow. Got status 1 and "rank 1 is gone", of a rank that never ran.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/control/membership/src/participant.rs:302 starts a founder only in the incarnation that the job's record names, and reports any other as dead (read).
- The tester's idea for a fix: note a start on disk or in the log before making it, so that a new agent can tell a rank that never began from one that is lost.
- Found by: the known tester (a model)

## The fix

- Cause: a new agent could not tell a rank that never began from one that is lost.
- Fix: the file `starts` in the agent's state lists its latest lives since the machine's start, each with the highest job that was started since. It is written before a job's first rank starts. A new agent starts the ranks if the life that the log names is listed, and has not reached that job.
- Without the file, after a reboot, or if a later job came first, the ranks count as lost, and are never started twice.
- Other tests: the unit test of `agent/src/starts.rs`.
