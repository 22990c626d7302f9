# A requeue archives the model's file as the preparation's, if it is outside their directory and no argument names it

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-archives-the-models-file-that-only-a-namelist-names`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a fixer (a model), by reading
- Promise: A job can outlast its time limit, and loses no results by it.
- Shows: As [for a file that an argument names](a-requeue-archives-the-models-file-outside-its-directory-as-the-preparations.md), but the preparation reads the path from a namelist.
- Cause: `slurm.sbatch` found a call's files by a search, and did not know what it had written elsewhere.
- Fix: the search is gone. Each keeper lists the files that its rank and that rank's commands make or change, and sends the list to the console when they have ended. A call is passed over only if every rank's list is there and those files are unchanged. One that has gone from a temporary directory is no obstacle.
- Cost: the ranks of a call that is not its script's `exec` are watched from their first instruction, and not only from the first snapshot. So their wrappers cannot run set-user-id programs. A preparation that has `--snapshots off`, was resized or rolled back, or has a rank with over 100,000 files is not passed over: the Slurm job is cancelled, and the model is kept. Keepers have one more channel, which they use only if `slurm.sbatch` asks for it.

## Other options

Only the first of these was built, and the lists have replaced it.

| Option | Result |
|---|---|
| Search the files that the arguments name | It closes that case, and not this one |
| Search the parent and home directories too | An ensemble's other members write there, so ordinary scripts would be cancelled |
| Run the preparation again | The archive is right, but the half-way model loses its file |
| Pass over no call | It was so once, and [cancelled every script that prepares](a-slurm-script-that-prepares-and-then-runs-is-cancelled-at-its-time-limit.md) |
| Read the undo journal | It has only the changes since a snapshot, and a short preparation has none |
