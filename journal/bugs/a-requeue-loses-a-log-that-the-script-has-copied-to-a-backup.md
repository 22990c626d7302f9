# A requeue loses a log that the script has copied to a backup

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-loses-a-log-that-the-script-has-copied-to-a-backup`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Shows: A script does `cp out out.bak`, and runs the model with `>out`. After two requeues the first allocation's lines are in neither file, and Slurm says COMPLETED.
- Cause: the copy passed for a rotated log, so the emptied one was not printed again. The next allocation overwrote the copy.

## The fix

Each earlier rule for what counts as an archive was wrong for another script: [a model's output file](a-requeue-takes-a-models-output-file-for-its-rotated-log.md), [a packed backup](a-requeue-loses-a-log-that-an-overwritten-backup-holds.md),
[an appended archive](a-requeue-repeats-a-log-that-the-script-has-archived.md). Only what the script does later tells a backup from an archive. So the search is deleted, and an emptied log is always printed again.

An archive now has lines twice. A job that Slurm has killed stores no copy of its log, nor is one over 1 GiB stored. If the script rotates such a log, the job is refused and stays kept, where it went on before.
