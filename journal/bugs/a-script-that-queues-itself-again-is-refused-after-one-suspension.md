# A script that queues itself again is refused its next month after one suspension

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-script-that-queues-itself-again-is-refused-after-one-suspension`
- Rank: 2 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: scripts need no change, and only a job that has begun is never started anew.
- Shows: a script runs a month and calls `scontrol requeue`. Once a month has needed two allocations, the next is refused as finished, though its name and arguments are new. Slurm says `FAILED`.
- Cause: `take_turn` in `cli/src/batch/record.rs` refuses before it compares identities. `journal/outlasting-allocations.md` chooses a refusal for a finished program, but this call has never run.
- Fix: only a call with the directory and arguments of one that needed several allocations is refused. That one cannot be told from a repeat after a preemption.
- Repeats: 3 of 3 on a build from about f3e6ab47; the control is right, and so is the release at 953f10fe.
