# Slurm calls a detached job completed, and kills it

- Status: fixed
- Test: `tests/bugs/sites/slurm/slurm-calls-a-detached-job-completed-and-kills-it`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: `slurm.sbatch` takes the arguments of `run`, except for the hosts (packaging/slurm.sbatch). Status 0 means that every rank has succeeded.
- Shows: `sbatch slurm.sbatch --detach ...` prints the job's name and ends its agents. The job dies with its nodes within seconds. Slurm says `COMPLETED`, and nothing in its output tells of the loss.
- Cause: `Request::parse`, in `crates/tools/cli/src/batch.rs`, lets `--detach` pass. The child's exit with 0 is taken for the job's end.
- Fix: `slurm.sbatch` refuses `--detach` before it starts anything, for `resume` too.
