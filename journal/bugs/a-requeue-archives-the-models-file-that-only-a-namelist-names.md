# A requeue archives the model's file as the preparation's, if it is outside their directory and no argument names it

- Status: open
- Test: `tests/bugs/accounts/a-requeue-archives-the-models-file-that-only-a-namelist-names`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a fixer (a model), by reading
- Promise: A job can outlast its time limit, and loses no results by it.
- Shows: As [for a file that an argument names](a-requeue-archives-the-models-file-outside-its-directory-as-the-preparations.md), but the preparation reads the path from a namelist.
- Cause: `slurm.sbatch` finds a call's files by a search, and does not know what it has written elsewhere.

## Why it is still open

Only the first of these was built.

| Option | Result |
|---|---|
| Search the files that the arguments name | It closes that case, and not this one |
| Search the parent and home directories too | An ensemble's other members write there, so ordinary scripts would be cancelled |
| Run the preparation again | The archive is right, but the half-way model loses its file |
| Pass over no call | It was so once, and [cancelled every script that prepares](a-slurm-script-that-prepares-and-then-runs-is-cancelled-at-its-time-limit.md) |
| Read the undo journal | It has only the changes since a snapshot, and a short preparation has none |

Next to try: keepers already watch a batch job's ranks, so each could send the console the paths that its rank has changed. That list would replace the search.
