# A requeue repeats a log that the script has archived

- Status: closed, and the repeat is now meant
- Test: replaced by `tests/bugs/sites/slurm/a-requeue-loses-a-log-that-the-script-has-copied-to-a-backup`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: A job can outlast its time limit, and a script that rotates its log gets each line once.
- Shows: A script does `cat out >>out.all`, and runs the model with `>out`. The third allocation prints the second one's lines again. After `gzip -c out >out.run1.gz` the second repeats the first one's. Slurm says COMPLETED, and nothing is lost.
- Cause: since 591e6707 `SeenFile::has_become` seeks the log's last bytes only at their old offset, and not at the copy's end. It also refuses a compressed copy whose name has gained a lower-case letter (read).
- Repeats: 2 of 2 at 90af9aaf; the control is right, and so is a build from before 591e6707.

## A fix that was undone

`5b9366d1` sought the log inside any file whose name begins with the log's, compressed or not. A backup that the script overwrites each time then passed for an archive, and [the first allocation's lines were lost](a-requeue-loses-a-log-that-an-overwritten-backup-holds.md). Lines that come twice are the lesser harm.

## How it ended

[The search for copies is deleted](a-requeue-loses-a-log-that-the-script-has-copied-to-a-backup.md). The log itself is always whole, and an archive of it has lines twice.
