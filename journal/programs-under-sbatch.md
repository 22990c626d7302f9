# Several programs under `sbatch`

## The problem

`sbatch slurm.sbatch -n 3 atmosphere : -n 2 ocean` ran three ranks of the atmosphere, with `-n 2 ocean` as their arguments, and Slurm said `COMPLETED`. A tester (a model) found it after reading public bug reports.
`sbatch` uses a lone `:` for heterogeneous jobs, and removes each one, also after the script's name. No test had submitted two programs.

## Options

| Option | Outcome |
|---|---|
| Ask Slurm for the line as it was typed | On 22.05 `scontrol show job` has the arguments without the colon, and the environment has no trace. `sacct` has a `SubmitLine`, but needs an accounting database (not tried) |
| Put the colon back before each `-n N PROGRAM` | A guess that starts a second program is as wrong as one that drops it: a driver may take `-n 2 ./worker` |
| Refuse every program that has arguments | Exact, but nearly every model has some |
| A second separator alone | The spelling that `mpiexec` has taught everybody would still run half of the job |
| A second separator, and a refusal of what may have lost its colon | Chosen |

The separator is `::`, and only `batch` reads it. `run` parses a kept job's arguments again at `resume`, so there a new separator would change old jobs. For that reason too only a new call is checked.

## What is refused

`run` demands `-n` of each program, so every line that it would accept leaves `-n N` before a plain word, with at most `--wdir` and `--env` between. That is refused whether or not the word names a file, since a misspelt ocean must not pass.

The first plan stopped there. But `atmosphere : ocean`, which `mpiexec` takes and `run` refuses, also ran half. So a second executable among the arguments is refused too. Three kinds of word would make that a daily nuisance, and do not count:
tools of the system without MPI (`env`, or a model's argument `test`), an interpreter's script (also behind `-m mpi4py`, which the first rule took for the script), and inputs that are executable only by their mode. A user's own wrapper, `./bind.sh ./model`, cannot be told from two programs.
It passes in a shell script that never uses its arguments, where no colon can have been lost, and otherwise needs `--own-arguments`.

Not found: a second program with no count and no directory whose name is no executable, or is a system tool without MPI. `run` would take no such line with its colon either.
