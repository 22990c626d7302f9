# A requeue repeats a log that the script has archived

- Status: fixed
- Test: `tests/bugs/accounts/a-requeue-repeats-a-log-that-the-script-has-archived`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Promise: A job can outlast its time limit, and a script that rotates its log gets each line once.
- Shows: A script does `cat out >>out.all`, and runs the model with `>out`. The third allocation prints the second one's lines again. After `gzip -c out >out.run1.gz` the second repeats the first one's. Slurm says COMPLETED, and nothing is lost.
- Cause: since 591e6707 `SeenFile::has_become` seeks the log's last bytes only at their old offset, and not at the copy's end. It also refuses a compressed copy whose name has gained a lower-case letter (read).
- Repeats: 2 of 2 at 90af9aaf; the control is right, and so is a build from before 591e6707.
- Fix: the record has the log's first 256 bytes too. A newer file whose name begins with the log's counts as its archive if it has the first and the last bytes, as far apart as they were. A plain file is searched near its end, and a compressed one is unpacked.
- Not chosen: the last bytes alone, anywhere. `tail out >>out.ends` would then pass for a copy, and lines would be lost.
- Cost: up to 10 s more as a job is resumed, if its log was emptied and large compressed files are named after it.
- What is left: an archive under another name, such as `all.log`, is not found, so its lines are printed again.
