# A job is suspended into a shared `$TMPDIR`, which Slurm's epilog deletes

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-slurm-job-is-suspended-into-a-tmpdir-that-the-epilog-deletes`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on. `slurm.sbatch` suspends at `ALRM`, requeues and resumes, and outlives any node but the first.
- Shows: the kept directory and the whole journal are in `$TMPDIR`, which the job never used. They go with the allocation, and the job is not queued again
- The tester's cause: a shared `$TMPDIR` becomes a served directory, and crates/daemons/console/src/kept/directory.rs:77 takes the first by path order (files/src/home/tree.rs:89)
- The tester's remedy: keep the job and its journal in the working directory, never in a temporary one
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the first served directory by name held the kept job, and the script looked only in its own
- Fix: the working directory holds it, and [`causeway batch`](../outlasting-allocations.md) has its place from the log
