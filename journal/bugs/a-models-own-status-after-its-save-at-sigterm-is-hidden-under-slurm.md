# Under Slurm, a model's own status after its save at SIGTERM is hidden

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-models-own-status-after-its-save-at-sigterm-is-hidden-under-slurm`
- Rank: 2 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Promise: `run` exits with a rank's code.
- Shows: a model saves its work at `SIGTERM` and exits with 99, for "start me again". `slurm.sbatch` exits with 75, so a script that looks for 99 does not go on.
- Cause: any death after `SIGTERM` keeps a batch job, and `exit_code` in `membership/src/ending.rs` then puts 75 above the code (read).
- Repeats: 3 of 3 on a build from about f3e6ab47; the control is right, and so is the release at 953f10fe.
- Fix: the job is still kept, and gives the program's own status, as it does after a `SIGKILL`.
