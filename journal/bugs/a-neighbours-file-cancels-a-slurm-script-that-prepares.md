# A neighbour's file cancels a Slurm script that prepares

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-neighbours-file-cancels-a-slurm-script-that-prepares`
- Rank: 3 (model-labelled)
- Group: slurm
- Found by: a fixer (a model)
- Promise: A job can outlast its time limit.
- Shows: Another process writes a file in the job's directory during the preparation, and again later. The next allocation is cancelled, and the model stays kept.
- Cause: A search took each file that changed during a call for that call's.
- Fix: [the keepers list the files](a-requeue-archives-the-models-file-that-only-a-namelist-names.md).
