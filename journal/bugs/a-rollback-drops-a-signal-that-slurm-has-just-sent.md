# A rollback drops a signal that Slurm has just sent

- Status: open
- Test: `tests/bugs/rollback/a-rollback-drops-a-signal-that-slurm-has-just-sent`
- Found by: the author of [the rule for outsiders' signals](../effects-outside-the-job.md#signals-from-outside), and scripted by a tester (both models)
- Kind: wrong answer
- Shows: a rank and its keeper get a signal, as from Slurm, that `run` never gets, and the node is lost within 10 s. `slurm.sbatch` brings Slurm's signals to `run`, so this takes a script of one's own. After a lost node the file that was written for the signal has left its name, and the job gives 0. A signal to `run` is repeated instead.
- Cause: the keeper waits 10 s for `run` to pass the same signal on before it tells the console, and is lost with the node.

## Why it is open

Nothing was built. To hold the handler for those 10 s would delay each model's last checkpoint, and a loss would still drop the signal. A fix is possible: tell the console at once, and let it excuse a signal that `run` has had within 10 s either way. The console would have to keep that time with the contact, through its own loss too.
