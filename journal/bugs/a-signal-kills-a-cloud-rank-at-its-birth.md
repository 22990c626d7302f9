# A signal to a job that says it runs kills a cloud rank at its birth

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-signal-kills-a-cloud-rank-at-its-birth`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once. A running job spans firewalled clusters, and grows and shrinks across them, with no restart or code change.
- Shows: The program sets its handler before `MPI_Init`. Rank 0 is past that, and prints "running", while the program still crosses the link. After SIGTERM: "rank 1 was killed by signal 15", and no checkpoint. Under stock MPICH all ranks would have their handlers by then.
- The tester's cause: agent/src/job/launch.rs:77 gives a founder all earlier signals, and processes/signals.rs:31 sends them as soon as it has a pid.
- The tester's remedy: Hold a signal that came before a process began until it catches that signal or calls `MPI_Init`.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. A signal that is older than a process waits until that has called `MPI_Init`. No rank now leaves that call before the others, so the script no longer reaches this wait. See [Passing signals on](../passing-signals-on.md).
