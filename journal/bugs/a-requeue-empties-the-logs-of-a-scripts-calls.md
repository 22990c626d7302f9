# A requeue empties the logs of a script's calls

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-requeue-empties-the-logs-of-a-scripts-calls`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a fixer (a model), by reading
- Promise: A job can outlast its time limit, and loses no results by it.
- Shows: A script prepares and runs a model, each with `>` and `2>`. In the next allocation the preparation's `2>` file is empty, the model's log is empty, and the model is refused.
- Cause: only the standard output of a call that had succeeded was stored, and only if it had begun in an empty file.
- Repeats: 1 of 1 at 816ad26d.
- Fix: one rule for every call and both streams. A call that the script may make again ends by storing its own part of each file, and prints that again if it is gone. This comes before any refusal of a finished call.
- Not chosen: storing whole files. A loop of calls would store Slurm's own log once for each.
- Cost: a copy of that output beside the record, of up to 1 GiB for each stream.
- What is left: a call that is killed stores nothing. If the script then empties its standard output, the job is refused and kept. If it empties only its standard error, the job says so and goes on.
