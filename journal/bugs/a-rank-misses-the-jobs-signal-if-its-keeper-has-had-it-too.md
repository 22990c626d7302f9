# A rank misses the job's signal if its keeper has had that signal too

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rank-misses-the-jobs-signal-if-its-keeper-has-had-it-too`
- Rank: 3 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: hang
- Trigger: unusual
- Promise: Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once.
- Shows: SIGUSR1 goes to `run` and to a keeper on its machine, as when processes are picked by the name "causeway". That keeper's rank never gets it, the others do, and the job hangs with no word.
- The tester's cause: keeper/src/process.rs:265 drops the job's signal for 10 s after the keeper's own, taking it that the rank has had that too.
- The tester's remedy: Drop it only under a batch system, or if the rank is known to have had it.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. A keeper drops an echo only under Slurm. See [Passing signals on](../passing-signals-on.md).
