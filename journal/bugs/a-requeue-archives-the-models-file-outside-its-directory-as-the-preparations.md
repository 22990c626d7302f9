# A requeue archives the model's file as the preparation's, if it is outside their directory

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-archives-the-models-file-outside-its-directory-as-the-preparations`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a fixer (a model), by reading
- Promise: A job can outlast its time limit, and loses no results by it.
- Shows: A preparation writes `../home/field`, the script archives it, and the model rewrites it. In the next allocation the preparation is passed over, and the model's file replaces the archived one. Slurm says COMPLETED.
- Cause: the preparation's files were sought only below its directory.
- Repeats: 1 of 1 at 816ad26d.
- Fix: [the keepers list its files](a-requeue-archives-the-models-file-that-only-a-namelist-names.md), so the Slurm job is cancelled and the model is kept.
