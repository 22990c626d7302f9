# A job that ran beside a paused Slurm job cannot be resumed from its nodes

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-job-that-ran-beside-a-paused-one-cannot-be-resumed-from-its-nodes`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: A job that Slurm kills stays on its nodes, and can go on in an allocation that has enough of them.
- Shows: `status` calls the job kept. `sbatch slurm.sbatch resume j` on the same node fails: "cannot get the image of m0: from home-0_2: it does not answer".
- Cause: since 03b65635 its agents were named `NODE_JOB`. Only that Slurm job's record has the suffix, so a new Slurm job's agents have other names and state directories (read).
- Repeats: 2 of 2 at 58217172; the control is right, and so is a build from before 03b65635.
- Fix: `slurm.sbatch resume` reads the holders' names from the job's undo journal, and gives its agents the same suffix.
