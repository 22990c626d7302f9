# A requeue passes over a preparation whose temporary files are gone

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-passes-over-a-preparation-whose-temporary-files-are-gone`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: A preparation is passed over only if the files that its ranks wrote are unchanged (the old manual's `deployment.md`).
- Shows: A preparation writes parts in `/tmp` or `$TMPDIR`. The script joins them with `cat part.* >grid`, removes them, and runs the model. After a requeue the preparation is passed over, so `cat` empties `grid`. Slurm says COMPLETED.
- Cause: since 591e6707 `pass_over` accepts any file that has gone from a temporary directory (`SeenFile::has_gone_with_allocation`), though the script's next line may need it (read).
- Repeats: 2 of 2 at 90af9aaf; the control is right. A build from before 591e6707 cancels the Slurm job, and keeps the grid and the model.
- Fix: a temporary file that is gone counts as changed, like any other. A preparation that leaves one behind therefore cancels the Slurm job at a requeue, and the model is kept.
