# A job whose rank has its log open can never roll back

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-job-whose-rank-has-its-log-open-can-never-roll-back`
- Rank: 3 (model-labelled)
- Kind: the job ends where it could go on, and no snapshot helps
- Takes: `causeway run >run.log 2>&1` in the run directory, a rank that keeps that log open in a mode that can read (Fortran's default), and a lost node
- Promise: R1
- Shows: status 1, "run.log has been changed by another process while a rank could read it", though only the announcement of the rollback was added
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: `run` announces the rollback before `inputs::changed` looks, and its own streams count as another process (read, not proved). A rank that has only copied the log since the snapshot ends the same way, also in `before`
- The tester's idea for a fix: leave the inodes of `run`'s standard output and error out of the inputs
- Regression: yes: 3256a696 is right (1 of 1)
- Found by: the clients tester (a model)

The cause was as read. The files behind the console's standard output and error now count as written by the job. A fixer (a model) added the script's second job, which copies its log. There is no cost.
