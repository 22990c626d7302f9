# `slurm.sbatch` leaves its state directories, and starts no agent under a long `TMPDIR`

- Status: fixed
- Test: `tests/bugs/sites/slurm/slurm-sbatch-leaves-its-state-and-fails-under-a-long-tmpdir`
- Rank: 3 (model-labelled)
- Kind: a job fails to start
- Takes: plain use; a `TMPDIR` of over about 60 bytes for the failure
- Shows: each job leaves a directory on each node. Under a long `TMPDIR` the agents refuse their state directories, which hold Unix sockets.
- Found by: the operator's-tools tester (a model), as leads

## The fix

- Cause: the script ended its step by signalling `srun`, which kills the tasks, so nothing on a node could clean up.
- Fix: it writes a line to `srun`, on which each task kills its agent and removes its directory. The end of that input alone does nothing, so a broken connection ends no agent. After 5 s `srun` is signalled as before. A state directory whose path would be too long goes to `/tmp`.
- Left: Slurm's SIGKILL leaves the directories. `--on` is refused, since the allocation gives the hosts; the script's comment now says so.
