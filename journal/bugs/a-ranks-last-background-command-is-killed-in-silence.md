# A rank's last background command is killed in silence

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-ranks-last-background-command-is-killed-in-silence`
- Rank: 2 (model-labelled)
- Kind: lost data, false success
- Takes: no fault: a rank exits while its `system("cp restart archive &")` still runs
- Promise: a drop-in library (README); a rank's commands "may finish after it has ended" (the old manual's `moving.md`:34)
- Shows: The command is killed 2 s after its rank exits, or at once if its output is redirected, although the job runs on. Its file is cut short or missing, and `run` gives 0 with no word. The same at home, in a cloud and after a move. MPICH's mpiexec lets it finish, and even waits for it if it holds the rank's output
- Repeats: 2 of 2, and in 6 of 6 variants; the control (MPICH) passes
- The tester's cause: The keeper stays only while the output pipes are open, and at most `LINGER_TIME_MAX`, 2 s (keeper/src/process.rs). What is left is then killed; I did not trace by whom
- The tester's idea for a fix: After an exit with 0, keep the node occupied until the rank's commands end, at least those that hold its output. Name on standard error any that is killed
- Regression: no; 3256a696 does the same
- Found by: the operator tester (a model)

## The fix

The keeper itself killed all descendants, as soon as the output was closed or after 2 s.

After an exit with 0 it now waits for them (crates/daemons/keeper/src/process/commands.rs): up to 10 minutes while one holds the output, as MPICH's launcher waits for such a one, and otherwise 20 s.
The rank has finished only then, so the commands' writes reach home before `run` exits. A long wait and a kill are both named on standard error.
The agent cuts the wait to 20 s if the rank is leaving in a shrink, has skipped `MPI_Finalize`, or the job has had `SIGINT` or `SIGTERM`.
`a_ranks_last_commands_finish_and_one_that_is_killed_fails_the_job_unless_that_is_allowed` (tests/launch) covers a cloud and redirected output.

Rejected: waiting without limit. A wrapper's `vmstat 5 >log &` would then hold a job, and its clouds, for good.

Cost: such a monitor delays its rank's end by the limit. If the rank is a spawned one, the job takes no snapshot meanwhile.
[A command that needs longer](a-ranks-long-background-command-is-killed.md) is still killed.
