# Under a limit of 250 descriptors, a job of two ranks fails with "Bad file descriptor"

- Status: fixed
- Test: `tests/bugs/sites/systems/ranks-cannot-start-under-a-small-descriptor-limit`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case (the agent's hard limit is 250 or less)
- Promise: O2; the old manual's `commands.md` (127 means that a node could not start the program). No page names such a need
- Shows: expected the job to run, or the limit to be named. Got "cannot run ./steps: Bad file descriptor" and status 127. A job of one rank runs.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: the keeper calls `dup2` onto `PMI_DESCRIPTOR`, which is 250 (crates/daemons/keeper/src/child.rs, `spawn`; crates/core/wire/src/environment.rs:15) (read).
- The tester's idea for a fix: have the agent check its limit as it starts, and say what it needs.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: as the tester read.
- Fix: under such a limit the keeper leaves the descriptor out, and the job runs. It only serves to explain a rank that has loaded stock MPICH. With `PMI_FD` naming
  a closed descriptor, MPICH 4.0.2 and 5.0.2 both fail in `MPI_Init` with status 15 (tried), so such a job still cannot split silently.
- Not taken: a lower number. The library must close the descriptor even if a wrapper has cleared the variable that names it.
