# A Slurm job is placed on the dead agents of the job before, and fails

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-slurm-job-is-placed-on-the-agents-of-the-job-before`
- Rank: 3 (model-labelled)
- Kind: a job fails to start
- Takes: plain use, with one job close behind another on the same nodes
- Shows: "rank 0 (m0) on home-0 is gone: its node or agent restarted", in 8 and 19 of 60 queued jobs that end at once.
- Found by: a fixer (a model), while trying `sbatch`'s options
- Regression: no. 3256a69 has it.

## The fix

- Cause, as read: a relay notices a closed socket at its next tick, or by silence if the agent lived for less than a tick. Until then `run` can found a job on the dead agent.
  The new agent has a new state directory, so it cannot know that those ranks never started.
- Fix: `slurm.sbatch` starts `run` 5 s after its agents, by when no relay lists the old ones. Without that the script failed in 5 of 5 runs.
- Wrong guess: that a slow start of the new agents is enough. A task prolog of a second did not show it.
- Cost: a job starts up to 5 s later.
