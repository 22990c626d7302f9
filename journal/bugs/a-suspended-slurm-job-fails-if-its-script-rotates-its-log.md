# A suspended Slurm job fails if its script rotates its log

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-suspended-slurm-job-fails-if-its-script-rotates-its-log`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job can outlast its time limit.
- Shows: A script renames the last allocation's log, and appends to a new one. After a suspension the Slurm job fails, since the log "was emptied". No line is lost, and the job stays kept.
- Cause: `check_output` in crates/tools/cli/src/batch/record.rs compares only the path and the size, so it takes a new file for the old one emptied (read).
- Repeats: 3 of 3 on a build that has 0a27e7be; the control is right, and so is 85f2a334.
- Fix: the job goes on if the old log is found below its own directory or the current one: the same file, or a whole or compressed copy whose name begins with the log's.
- Not chosen: accepting any new inode. `rm log` would then lose lines with no word.
- What is left: a log that was moved elsewhere is taken for lost, and the job is refused and kept.
- Later: [that search was deleted](a-requeue-loses-a-log-that-the-script-has-copied-to-a-backup.md). The job goes on, and the new log gets the earlier lines again.
