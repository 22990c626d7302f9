# A rollback drops a signal that Slurm has just sent

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-drops-a-signal-that-slurm-has-just-sent`
- Found by: the author of [the rule for outsiders' signals](../effects-outside-the-job.md#signals-from-outside), and scripted by a tester (both models)
- Kind: wrong answer
- Shows: a rank and its keeper get a signal, as from Slurm, that `run` never gets, and the node is lost within 10 s. `slurm.sbatch` brings Slurm's signals to `run`, so this takes a script of one's own. After a lost node the file that was written for the signal has left its name, and the job gives 0. A signal to `run` is repeated instead.
- Cause: the keeper waits 10 s for `run` to pass the same signal on before it tells the console, and is lost with the node.

## The fix

The keeper [tells the console at once](../effects-outside-the-job.md#signals-from-outside), with its position in the job's signals. Unless `run` has the signal from there on, the rollback is refused and the job kept.
