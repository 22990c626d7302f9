# A preparation is passed over without its results

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-preparation-is-passed-over-without-its-results`
- Rank: 1 (model-labelled)
- Group: slurm
- Found by: a fixer (a model), by reading
- Promise: A job can outlast its time limit, and loses no results by it.
- Shows: A script prepares with `>prepared`, archives a file that the model then rewrites, and is queued again. The shell empties `prepared`. If the call is passed over, the model's file also replaces the archived one.
- Cause: nothing recorded what a finished call had printed or written (read).
- Repeats: not run before the fix.
- Fix: [the output is given again, and a changed file cancels the Slurm job](a-slurm-script-that-prepares-and-then-runs-is-cancelled-at-its-time-limit.md).
