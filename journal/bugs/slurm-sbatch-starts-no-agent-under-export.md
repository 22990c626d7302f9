# slurm.sbatch starts no agent under --export=NONE

- Status: fixed
- Test: `tests/bugs/sites/slurm/slurm-sbatch-starts-no-agent-under-export`
- Found by: a reviewer (a model)
- Shows: `srun` inherits the setting, and could not find `bash`.
- Fix: `srun --export ALL`, which passes the batch script's own variables.
