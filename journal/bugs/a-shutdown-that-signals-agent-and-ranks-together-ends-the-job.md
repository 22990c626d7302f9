# A node's shutdown ends a protected job, if it signals the agent and the ranks together

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-shutdown-that-signals-agent-and-ranks-together-ends-the-job`
- Rank: 1 (model-labelled)
- Kind: the job is lost
- Takes: an ordinary fault. One node's processes all get `SIGTERM`, and those that are left get `SIGKILL` over 20 s later. systemd stops a login session or a default unit so (after 90 s), which covers an agent that was started by hand or by a boot script. The packaged unit stops the agent first, which is the control. No real systemd was run
- Promise: R1; the old manual's `recovery.md`, "A node shuts down: as a dead one"
- Shows: expected a rollback. Got, after 20 s, "job j failed: rank 2 (m2) on east-0 was killed by signal 15", status 143, with a safe snapshot and four live nodes.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: three waits form a ring. An agent whose keepers had the signal too stays until its last job ends (`catch`, in the agent's signal handling). The shutdown waits for the agent. The leader waits 20 s for the node to fall silent (`may_be_shutdown`), and then takes the rank for killed alone (read).
- The tester's idea for a fix: the agent knows that it was signalled with its ranks. Let it exit as soon as no rank of its own is alive and their output is home, or report such deaths as `Vanished`. A signal to the whole job reaches `run` too, which `may_be_shutdown` already tests.
- Regression: no. The last landed code has it too.
- Found by: the operator tester (a model)

## Fix

The tester's cause was right. A cloud's agent now goes once each of its jobs has no rank there, or has one whose failure waits for the node to follow. It first allows 5 s for a signal that `run` had too.

Going as soon as no rank lives was the first idea. But Slurm's `--signal=TERM` reaches the step and not `run`, so ranks that write a last checkpoint and exit with 1 would have it undone by a rollback. Sparing only agents under Slurm [was too little](a-shutdown-of-all-nodes-undoes-the-ranks-last-checkpoint.md), so [home's stay as before](a-slow-shutdown-of-a-home-node-ends-the-job.md).
