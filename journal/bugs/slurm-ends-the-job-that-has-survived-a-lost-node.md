# Under slurm.sbatch, a job that has rolled back from a lost node is then killed by Slurm

- Status: fixed
- Test: `tests/bugs/sites/slurm/slurm-ends-the-job-that-has-survived-a-lost-node`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a node of the allocation dies, or is switched off after `drain`)
- Promise: R1, O14 (the old manual's `a-day.md` submits with this script, and says that after a lost node the job "goes on, on the nodes that it has left")
- Shows: on a real Slurm, home-2 dies, and the job rolls back and runs again. Expected: it finishes. Got: after SlurmdTimeout (300 s by default, 15 here) "JOB 1 CANCELLED DUE TO NODE FAILURE", and the job fails, ranks in clouds included. Run it from the repository's root, or set SBATCH_FILE.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: packaging/slurm.sbatch:8 and :40 give neither the job nor its step `--no-kill`, so Slurm ends both when any node fails (proved: with the flag in both places this passes).
- The tester's idea for a fix: `#SBATCH --no-kill`, and `srun --no-kill`. Say in the old manual's `deployment.md` that the loss of the first node, which has `run`, still ends the job.
- Found by: the operator tester (a model)

## The fix

- Cause: as the tester proved: neither the job nor its step had `--no-kill`.
- Fix: both have it.
