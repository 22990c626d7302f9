# A rollback runs a rank's command again, so a follow-up job is submitted twice

- Status: open
- Test: `tests/bugs/rollback/rollback-submits-the-next-job-twice`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1 (R16 and X39 excuse it with a warning)
- Shows: after a snapshot rank 0 runs a command that hands a job to a queue, and a node is lost 3 s later. Expected one submission, or a refusal to roll back. Got two, a warning, and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/run/protection.rs:213 only warns of the commands that crates/daemons/keeper/src/witness.rs:176 has noted (read).
- The tester's idea for a fix: count a command that writes to a socket or pipe outside the job as irreversible, and take a snapshot as soon as it has ended.
- Found by: the known tester (a model)
