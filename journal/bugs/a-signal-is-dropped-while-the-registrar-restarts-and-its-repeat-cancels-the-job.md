# A SIGTERM is dropped if no registrar leads for 6 s, and its repeat cancels the job unsaved

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-signal-is-dropped-while-the-registrar-restarts-and-its-repeat-cancels-the-job`
- Rank: 1 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once. A dead leader is replaced in 1 to 1.5 s; with none, jobs run on and commands give up in 6 s. Once any fault ends, the job goes on and can be resized.
- Shows: `run` says "cannot reach the job's ranks", and never tries again, though the registrar is back seconds later. The user repeats the signal: status 143, and 0 of the checkpoint's 20 lines.
- The tester's cause: console/src/supervise.rs:139 tries each order once, and line 129 counts the interrupt although it never arrived.
- The tester's remedy: Keep signals in one ordered queue, and repeat each until the log has it, as for the console's other requests.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. Signals go to the log in order, each repeated under one token until a leader answers. See [Passing signals on](../passing-signals-on.md).
