# A job is lost, or begins again, when Slurm ends or pauses its allocation

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-job-is-lost-at-some-stage-of-an-allocation`
- Group: slurm
- Found by: testers (models), one case at a time. This is the table of them all
- Shows: a job that is preempted, paused, killed or cancelled while it waits, runs, is being suspended or is being resumed must begin once, and write each step once
- Cause: `slurm.sbatch` knew one ending, a successful `suspend`
- Fix: [`causeway batch`](../outlasting-allocations.md)
